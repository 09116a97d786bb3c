"""Links in the Markdown files, and paths of journal entries in the code, lead to files that exist."""

import functools
import re
from pathlib import Path
from urllib.parse import urlsplit

from markdown_it import MarkdownIt

ROOT = Path(__file__).resolve().parents[2]
JOURNAL = ROOT / "journal"
DIRECTORY_NAMES = "benchmarks", "deploy", "docs", "examples", "journal", "scripts", "src", "tests"


def list_files(pattern):
    nested_paths = (path for name in DIRECTORY_NAMES for path in (ROOT / name).rglob(pattern))
    return [*ROOT.glob(pattern), *nested_paths]


@functools.cache
def parse_document(path):
    return MarkdownIt().enable("table").parse(path.read_text())


def list_links(path):
    """Return the target file and the anchor of each relative link and image in `path`."""
    tokens = (child for token in parse_document(path) for child in token.children or ())
    urls = (urlsplit(url) for token in tokens if (url := token.attrGet("href") or token.attrGet("src")))
    return [
        ((path.parent / url.path).resolve() if url.path else path, url.fragment)
        for url in urls
        if not url.scheme
    ]


def list_anchors(path):
    """Return the anchors that GitHub derives from the headings of `path`."""
    tokens = parse_document(path)
    headings = (tokens[index + 1] for index, token in enumerate(tokens) if token.type == "heading_open")
    titles = ("".join(child.content for child in heading.children) for heading in headings)
    return [re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles]


def test_relative_links_and_anchors_exist():
    links = [(path, *link) for path in list_files("*.md") for link in list_links(path)]
    assert (ROOT / "README.md", JOURNAL / "README.md", "") in links
    broken_links = [
        f"{path}: {target}#{anchor}"
        for path, target, anchor in links
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_journal_paths_in_the_code_exist():
    paths = [ROOT / "Makefile", *list_files("*.py")]
    references = [
        (path, name) for path in paths for name in re.findall(r"journal/[\w/-]+\.md", path.read_text())
    ]
    assert references
    assert [(path, name) for path, name in references if not (ROOT / name).exists()] == []


def test_journal_index_lists_every_entry():
    index_path = JOURNAL / "README.md"
    listed_paths = {target for target, _ in list_links(index_path)}
    assert set(JOURNAL.rglob("*.md")) - listed_paths == {index_path}

"""Commands of the certificate authority. They change only its directory."""

from datetime import timedelta
from pathlib import Path

import click
import msgspec

from ackctl.cli import render
from ackctl.cli.options import PATH
from ackctl.transport import authority

_directory_option = click.option(
    "--dir",
    "directory",
    type=PATH,
    required=True,
    metavar="DIR",
    help="The directory of the certificate authority.",
)
_days_option = click.option(
    "--days", type=click.IntRange(1, 3650), default=825, show_default=True, help="The validity period."
)


@click.group("certificates")
def certificates_group() -> None:
    """Create, renew and revoke the certificates for mutual TLS."""


@certificates_group.command("init")
@_directory_option
def initialize_authority(directory: Path) -> None:
    """Create a certificate authority: ca.pem and ca.key."""
    click.echo(f"created {authority.create_authority(directory)}; keep ca.key off the database hosts")


@certificates_group.command("issue")
@click.argument("name")
@_directory_option
@click.option(
    "--host", "hosts", multiple=True, metavar="HOST", help="A server's DNS name or IP address. Repeatable."
)
@_days_option
def create_certificate(name: str, directory: Path, hosts: tuple[str, ...], days: int) -> None:
    """Create NAME.pem and NAME.key, and print their settings.

    NAME is the holder's identity in the event log. Without --host the certificate is for a client only.
    """
    tls = authority.issue_certificate(directory, name, hosts, timedelta(days=days))
    click.echo("[security.tls]")
    for key, value in msgspec.structs.asdict(tls).items():
        click.echo(f"{key} = {render.format_json(value)}")


@certificates_group.command("renew")
@click.argument("names", nargs=-1, required=True, metavar="NAME...")
@_directory_option
@_days_option
def renew_certificates(names: tuple[str, ...], directory: Path, days: int) -> None:
    """Replace NAME.pem and NAME.key. The earlier certificate stays valid."""
    for name in names:
        path = authority.renew_certificate(directory, name, timedelta(days=days))
        click.echo(f"renewed {path}; copy it and its key to {name}")


@certificates_group.command("revoke")
@click.argument("name")
@_directory_option
@click.option("--superseded", "keeps_current", is_flag=True, help="Revoke only what a renewal has replaced.")
def revoke_certificates(name: str, directory: Path, keeps_current: bool) -> None:
    """List the certificates of NAME as revoked in ca.pem."""
    count = authority.revoke_certificates(directory, name, keeps_current=keeps_current)
    click.echo(f"revoked {render.format_count(count, 'certificate')} of {name}; copy ca.pem to every machine")


@certificates_group.command("rotate-authority")
@_directory_option
def rotate_authority(directory: Path) -> None:
    """Add a new authority to ca.pem. It signs every later certificate."""
    path = authority.rotate_authority(directory)
    click.echo(f"added an authority; copy {path} to every machine, and then renew every certificate")


@certificates_group.command("retire-authority")
@_directory_option
def retire_authority(directory: Path) -> None:
    """Remove the previous authority from ca.pem."""
    click.echo(
        f"removed the previous authority; copy {authority.retire_authority(directory)} to every machine"
    )

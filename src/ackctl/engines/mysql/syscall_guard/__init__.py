"""The child process of mysqld that runs hooks inside some of its system calls.

It lives as long as mysqld, whatever happens to the agent or the installed package. Every module is therefore
loaded before mysqld starts, and none may import more than PyMySQL and the standard library.
"""

"""A database call, for the client span that it makes."""

import sqlite3
from contextlib import closing


def query(sql):
    with closing(sqlite3.connect(":memory:")) as connection:
        return connection.cursor().execute(sql).fetchall()

"""The Markdown files link only to files and headings that exist, and the manual names only existing files."""

import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[1]
MANUAL_PATHS = [ROOT / "README.md", *ROOT.glob("docs/**/*.md"), *ROOT.glob("examples/*/*.md")]
MARKDOWN_PATHS = [*MANUAL_PATHS, ROOT / "CHANGELOG.md", *ROOT.glob("journal/**/*.md"), *ROOT.glob("benchmarks/**/*.md")]


@cache
def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    """Return the anchors that GitHub gives the headings in `path`. A repeated heading gets a numeric suffix."""
    headings = re.findall(r"^#+ (.+)$", read_prose(path), flags=re.MULTILINE)
    names = [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]
    return [f"{name}-{count}" if (count := names[:index].count(name)) else name for index, name in enumerate(names)]


def find_broken_links(path):
    broken_links = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_file_and_missing_heading_are_found(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# 1. A `node`'s disk\n[a](#1-a-nodes-disk) [b](page.md#disk) [c](other.md) [d](https://a.example)")

    assert find_broken_links(path) == ["page.md#disk", "other.md"]


def test_relative_links_and_anchors_resolve():
    assert [(path.name, link) for path in MARKDOWN_PATHS for link in find_broken_links(path)] == []


def test_repository_paths_in_the_manual_exist():
    pattern = r"`((?:audit|benchmarks|deploy|examples|journal|scenarios|src|tests)/[\w./-]*)`"
    names = [(path.name, name) for path in MANUAL_PATHS for name in re.findall(pattern, read_prose(path))]

    assert names
    assert [(page, name) for page, name in names if not (ROOT / name).exists()] == []


def test_readme_links_to_every_page():
    readme = read_prose(ROOT / "README.md")
    pages = [path.relative_to(ROOT) for path in ROOT.glob("docs/**/*.md")]

    assert [page for page in pages if f"({page})" not in readme] == []


def test_pages_named_in_source_comments_exist():
    paths = [path for name in ("audit", "benchmarks", "src", "tests") for path in (ROOT / name).rglob("*.py")]
    pages = {page for path in paths for page in re.findall(r"\bdocs/[\w/-]+\.md", path.read_text(encoding="utf-8"))}

    assert pages
    assert [page for page in pages if not (ROOT / page).exists()] == []

import grp
import pwd

import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime.keys import read_private_file


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setattr(grp, "getgrall", list)
    monkeypatch.setattr(pwd, "getpwall", list)
    (tmp_path / "key").write_bytes(b"secret")
    (tmp_path / "key").chmod(0o660)
    return tmp_path / "key"


def test_group_without_other_accounts_may_read_a_secret(path):
    assert read_private_file(path) == b"secret"


@pytest.mark.parametrize("access", ["primary group", "supplementary group", "world"])
def test_secret_that_another_account_can_read_is_refused(path, monkeypatch, access):
    group_id = path.stat().st_gid
    if access == "primary group":
        monkeypatch.setattr(pwd, "getpwall", lambda: [pwd.struct_passwd(("other", "", 54321, group_id, "", "", ""))])
    elif access == "supplementary group":
        monkeypatch.setattr(grp, "getgrall", lambda: [grp.struct_group(("staff", "", group_id, ["other"]))])
    else:
        path.chmod(0o604)
    with pytest.raises(InputError, match="lets other users read a secret"):
        read_private_file(path)

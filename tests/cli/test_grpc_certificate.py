"""The certificate from `enroll --tls` covers every address of a node."""

from cryptography import x509

from tests.cli.test_upgrades import enroll_addresses


def test_certificate_has_the_host_of_the_grpc_address(tmp_path):
    enroll_addresses(tmp_path, ["127.0.0.1:7401"])
    path = tmp_path / "nodes/n0/node.toml"
    path.write_text(f'grpc_address = "127.0.0.9:7402"\n{path.read_text()}')
    enroll_addresses(tmp_path, ["127.0.0.1:7401"], "--tls")

    certificate = x509.load_pem_x509_certificate(path.with_name("tls.crt").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert "127.0.0.9" in map(str, names.get_values_for_type(x509.IPAddress))

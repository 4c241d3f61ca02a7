import safetensors.torch
from msgspec.structs import replace

from sheafmesh.model.mlp import build_mlp_encoder
from sheafmesh.node.checkpoint import compute_model_digest
from tests.support import CONFIG


def test_digest_depends_on_the_pretrained_weights_and_not_on_their_path(tmp_path):
    fleet, definition = CONFIG.fleet, CONFIG.fleet.encoders["radar"]
    first, second = (
        build_mlp_encoder(definition.input_shape, fleet.embedding_size, **definition.arguments) for _ in range(2)
    )
    digests = []
    for name, module in (("original", first), ("copy", first), ("other", second)):
        safetensors.torch.save_file(module.state_dict(), tmp_path / name)
        encoders = {"radar": replace(definition, pretrained_weights=str(tmp_path / name))}
        digests.append(compute_model_digest(replace(fleet, encoders=encoders)))
    assert digests[0] == digests[1] != digests[2]

"""Makes a pretrained ResNet-18 the encoder of a fleet's camera. Run it between `sheafmesh init` and `enroll`."""

import argparse
import tomllib
from pathlib import Path

import safetensors.torch
import tomli_w
from huggingface_hub import hf_hub_download
from resnet_encoder import build_encoder

MODEL_NAME = "timm/resnet18.a1_in1k"
WEIGHTS_FILENAME = "camera.safetensors"


def add_backbone(fleet_directory: Path, backbone_path: Path | None, trainable: list[str]) -> None:
    """Write the weights of the whole encoder, with a random projection, and name it in `fleet.toml`."""
    fleet_path = fleet_directory / "fleet.toml"
    fleet = tomllib.loads(fleet_path.read_text())
    camera = fleet["encoders"]["camera"]
    encoder = build_encoder(camera["input_shape"], fleet["embedding_size"], trainable)
    tensors = safetensors.torch.load_file(backbone_path or hf_hub_download(MODEL_NAME, "model.safetensors"))
    encoder[0].load_state_dict({name: values for name, values in tensors.items() if not name.startswith("fc.")})
    safetensors.torch.save_file(encoder.state_dict(), fleet_directory / WEIGHTS_FILENAME)
    camera["factory"] = "resnet_encoder:build_encoder"
    camera["arguments"] = {"trainable": trainable}
    camera["pretrained_weights"] = WEIGHTS_FILENAME
    camera["pretrained_modules"] = ["0"]  # The backbone, but not the new projection.
    fleet_path.write_text(tomli_w.dumps(fleet))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet_directory", type=Path)
    parser.add_argument("--weights", type=Path, help=f"a safetensors file; by default {MODEL_NAME} is downloaded")
    parser.add_argument("--trainable", nargs="*", default=[], help='submodules to fine-tune, such as layer4; "" is all')
    options = parser.parse_args()
    add_backbone(options.fleet_directory, options.weights, options.trainable)

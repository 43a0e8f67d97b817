"""Converts a SmolLM2 checkpoint to GGUF: convert.py CHECKPOINT_DIRECTORY OUTPUT_FILE.

llama.cpp's own converter handles every architecture, but needs PyTorch.
The weights become float32, which is exact, and fastest in conda-forge's build without AVX.
"""

import json
import sys
from pathlib import Path
from typing import Any

import gguf
import numpy
import safetensors


def add_architecture(writer: gguf.GGUFWriter, config: dict[str, Any]) -> None:
    writer.add_file_type(gguf.LlamaFileType.ALL_F32)
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_rope_dimension_count(config["hidden_size"] // config["num_attention_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])


def add_tokenizer(writer: gguf.GGUFWriter, config: dict[str, Any], directory: Path) -> None:
    tokenizer = json.loads((directory / "tokenizer.json").read_bytes())
    ids_by_token, merges = tokenizer["model"]["vocab"], tokenizer["model"]["merges"]
    tokens = sorted(ids_by_token, key=ids_by_token.get)
    types_by_token = {
        added["content"]: gguf.TokenType.CONTROL for added in tokenizer["added_tokens"]
    }
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(tokens)
    writer.add_token_types([types_by_token.get(token, gguf.TokenType.NORMAL) for token in tokens])
    writer.add_token_merges(merges)
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)
    writer.add_chat_template(
        json.loads((directory / "tokenizer_config.json").read_bytes())["chat_template"]
    )


def add_tensors(writer: gguf.GGUFWriter, config: dict[str, Any], directory: Path) -> None:
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    head_counts = {"q_proj": config["num_attention_heads"], "k_proj": config["num_key_value_heads"]}
    tensors = safetensors.deserialize((directory / "model.safetensors").read_bytes())
    for name, tensor in sorted(tensors):
        if tensor["dtype"] != "BF16":
            sys.exit(f"tensor {name} has type {tensor['dtype']}, expected BF16")
        # A bfloat16, which NumPy lacks, is the upper half of a float32.
        bits = numpy.frombuffer(tensor["data"], "<u2").astype("<u4") << 16
        values = bits.view("<f4").reshape(tensor["shape"])
        if head_count := head_counts.get(name.split(".")[-2]):
            # The checkpoint's rotary embedding pairs a head's halves; llama.cpp's, adjacent rows.
            values = (
                values.reshape(head_count, 2, -1, values.shape[1])
                .swapaxes(1, 2)
                .reshape(values.shape)
            )
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), values)


def convert_checkpoint(directory: Path, output_path: str) -> None:
    config = json.loads((directory / "config.json").read_bytes())
    writer = gguf.GGUFWriter(output_path, "llama")
    add_architecture(writer, config)
    add_tokenizer(writer, config, directory)
    add_tensors(writer, config, directory)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


if __name__ == "__main__":
    convert_checkpoint(Path(sys.argv[1]), sys.argv[2])

"""Writes a tiny model with random weights and another's tokenizer: random_model.py experts|images OTHER FOLDER."""

import sys

import torch
import transformers as hub
from safetensors.torch import load_file, save_file

kind, other, folder = sys.argv[1:]
tokenizer = hub.AutoTokenizer.from_pretrained(other)
sizes = {"hidden_size": 256, "intermediate_size": 256, "num_hidden_layers": 2, "num_attention_heads": 4}
torch.manual_seed(1)
if kind == "experts":
    config = hub.MixtralConfig(**sizes, num_key_value_heads=2, num_local_experts=4, vocab_size=len(tokenizer))
    hub.MixtralForCausalLM(config).save_pretrained(folder)
    tokenizer.save_pretrained(folder)
else:
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    text = hub.LlamaConfig(**sizes, vocab_size=len(tokenizer), architectures=["LlamaForCausalLM"])
    vision = hub.CLIPVisionConfig(**sizes, image_size=28, patch_size=14)
    config = hub.LlavaConfig(vision_config=vision, text_config=text, image_token_index=len(tokenizer) - 1)
    hub.LlavaForConditionalGeneration(config).save_pretrained(folder)
    path = f"{folder}/model.safetensors"  # vLLM knows the names that published models have
    save_file({k.replace("vision_tower.", "vision_tower.vision_model."): v for k, v in load_file(path).items()}, path)
    pictures = hub.CLIPImageProcessor(size={"shortest_edge": 28}, crop_size=28)
    hub.LlavaProcessor(pictures, tokenizer, 14, "default", num_additional_image_tokens=1).save_pretrained(folder)

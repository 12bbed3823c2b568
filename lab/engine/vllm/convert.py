"""Turns a Llama in a GGUF file into a folder that vLLM can load.

    convert.py FILE.gguf FOLDER
"""

import sys
from pathlib import Path

from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig, LlamaForCausalLM

gguf, folder = Path(sys.argv[1]).resolve(), sys.argv[2]
source = {"pretrained_model_name_or_path": gguf.parent, "gguf_file": gguf.name}
AutoTokenizer.from_pretrained(**source).save_pretrained(folder)

# Loading expands the weights to floats, but the model still calls itself quantised, and so refuses to be saved.
loaded = AutoModelForCausalLM.from_pretrained(**source)
settings = {name: value for name, value in loaded.config.to_dict().items() if name != "quantization_config"}
model = LlamaForCausalLM(LlamaConfig(**settings))
model.load_state_dict(loaded.state_dict())
model.save_pretrained(folder)

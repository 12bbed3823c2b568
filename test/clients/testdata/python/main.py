"""Usage: python main.py LIBRARY API, with OPENAI_BASE_URL, OPENAI_API_KEY and MODEL in the environment.

Each library's file has a class for each API, whose methods are its quick-starts. This program reads their names from its input, one
a line. It runs each, and answers on file descriptor 3 with a line of JSON: "" if the quick-start worked, and otherwise the error.
"""

import asyncio
import importlib
import inspect
import json
import os
import sys
import traceback

library, api = sys.argv[1:]
quick_starts = getattr(importlib.import_module(f"with_{library}"), api.title())()
loop = asyncio.new_event_loop()

for name in sys.stdin:
    failure = ""
    try:
        result = getattr(quick_starts, "_".join(name.split()))()
        if inspect.isawaitable(result):
            loop.run_until_complete(result)
    except Exception:
        failure = traceback.format_exc()
    os.write(3, json.dumps(failure).encode() + b"\n")

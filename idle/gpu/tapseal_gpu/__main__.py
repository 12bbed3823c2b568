"""The command tapseal-gpu. It uses the first card that CUDA_VISIBLE_DEVICES names."""

import argparse
import asyncio
import codecs
import contextlib
import io
import os
import secrets
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

OWN_KEY = Path("~/.config/tapseal-gpu/key")


def read_key(given: Path | None) -> str:
    """Returns the first line of a key's file. With none given, it makes up a key and keeps it for the next start."""
    path = given or OWN_KEY.expanduser()
    if not given:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as new, contextlib.suppress(FileExistsError):
            print(secrets.token_urlsafe(), file=new, flush=True)
            os.link(new.name, path)  # so that workers which start together agree
        print(
            f"Only the key in {path} gets work done. Give the gateway a copy as --engine-key-file, or use --key-file."
        )
    data = path.read_bytes()
    text = data.decode(
        "utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig", "replace"
    )
    if not text.strip():
        sys.exit(f"tapseal-gpu: {path} has no key.")
    return text.strip().splitlines()[0].strip()


def address(text: str) -> tuple[str, int]:
    parts = urlsplit(f"//{text}")
    if not parts.hostname or parts.port is None:
        raise argparse.ArgumentTypeError(f"{text!r} is not a host and a port, such as 10.0.0.7:9000")
    return parts.hostname, parts.port


def percent(text: str) -> int:
    if not 1 <= (number := int(text.removesuffix("%"))) <= 100:
        raise argparse.ArgumentTypeError("it must be from 1 to 100")
    return number


def seconds(text: str) -> float:
    if not 0 < (number := float(text.removesuffix("s"))) <= 3600:
        raise argparse.ArgumentTypeError("it must be above 0, and at most 3600")
    return number


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser("tapseal-gpu", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    serve = commands.add_parser("serve", help="do idle work for a gateway, on a card that has no engine")
    serve.add_argument("--listen", type=address, required=True, metavar="HOST:PORT", help="where to serve POST /idle")
    why = f"a copy of the gateway's --engine-key-file (default {OWN_KEY}, which is made if it is missing)"
    serve.add_argument("--key-file", type=Path, metavar="FILE", help=why)
    measure = commands.add_parser("measure", help="print the accord's rates and budget, for a card that is not in use")
    why = "the share of the site's cards on which engines may run (default 50)"
    measure.add_argument("--engine-percent", type=percent, default=50, metavar="N", help=why)
    why = "how long to time each product (default 2); the whole takes about 30 times that, after compiling"
    measure.add_argument("--seconds", type=seconds, default=2.0, metavar="N", help=why)
    return top


def main() -> None:
    given = parser().parse_args()
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)

    import torch

    if not torch.cuda.is_available():
        if given.command == "serve" and os.environ.get("TRITON_INTERPRET") != "1":
            sys.exit("tapseal-gpu: PyTorch sees no card. Check nvidia-smi and CUDA_VISIBLE_DEVICES.")
        os.environ["TRITON_INTERPRET"] = "1"  # Triton reads it as the kernels are imported

    from . import choice, measure, server

    try:
        if given.command == "measure":
            measure.measure(given.seconds, given.engine_percent)
        else:
            key = read_key(given.key_file)
            asyncio.run(server.serve(choice.fastest(print), key, *given.listen))
            sys.exit("tapseal-gpu: the card has failed, as the lines above show. Start the worker again.")
    except (choice.NoKernel, OSError) as error:
        sys.exit(f"tapseal-gpu: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()

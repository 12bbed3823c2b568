"""Tests the plugin on SmolLM2, with the vLLM that install.sh installed.

LD_PRELOAD=DIR/venv/lib/libsleef.so DIR/venv/bin/python lab/engine/vllm/test_plugin.py
"""

import asyncio
import importlib
import itertools
import os
import random
import runpy
import shutil
import subprocess
import sys
import tempfile
import unittest
from argparse import Namespace
from concurrent.futures import Future
from pathlib import Path
from typing import Any
from unittest import mock

os.environ.update(
    HF_HUB_OFFLINE="1",
    VLLM_NO_USAGE_STATS="1",
    VLLM_HOST_IP="127.0.0.1",
    GLOO_SOCKET_IFNAME="lo",
    VLLM_CPU_KVCACHE_SPACE="1",
    VLLM_CPU_OMP_THREADS_BIND="nobind",
    OMP_NUM_THREADS="4",
    OMP_WAIT_POLICY="passive",
    VLLM_ENABLE_V1_MULTIPROCESSING="0",  # so that the worker is in this process
)

import tapseal_vllm
from tapseal_vllm import arithmetic, attention, errors, idle, loop, portable, sampler, selftest, streams, weights
from tapseal_vllm.adapters import Adapters as AdapterArithmetic

# isort: split

import numpy as np
import torch
from torch.nn.functional import scaled_dot_product_attention
from vllm import LLM, SamplingParams
from vllm import _custom_ops as ops
from vllm.entrypoints.serve.exception_handling.error_response import create_error_response
from vllm.lora.request import LoRARequest
from vllm.v1.sample.ops.topk_topp_sampler import apply_top_k_top_p_pytorch
from vllm.v1.worker.cpu_worker import CPUWorker

Answer = list[tuple[int, float]]  # each token, with its log-probability

USERS_OF_TOP_P = "sample.ops.topk_topp_sampler", "worker.gpu.sample.states", "worker.gpu.sample.sampler"

MODEL = Path(sys.prefix).parent / "smollm2"

# This folder is not in the search path when an installed copy of the plugin is tested.
write_adapter = runpy.run_path(str(Path(__file__).with_name("random_adapter.py")))["write"]


def start(model: Path = MODEL, **settings: Any) -> LLM:
    return LLM(
        str(model),
        worker_cls="tapseal_vllm.Worker",
        distributed_executor_backend="uni",
        dtype="bfloat16",
        enforce_eager=True,
        max_model_len=2048,
        max_num_seqs=8,
        max_num_batched_tokens=300,
        num_gpu_blocks_override=21,  # so few that requests are preempted
        disable_log_stats=False,
        **settings,
    )


def traffic() -> list[tuple[list[int], SamplingParams]]:
    """Returns long prompts that share a prefix, and short ones.

    Most answers run into a new block of 128 tokens, which forces preemption. One prompt has only four tokens after
    the prefix, so they are a short span if that is cached, and otherwise the end of a long one.
    """
    chance = random.Random(1)
    shared = chance.choices(range(1000, 9000), k=14 * 128)
    requests = []
    for i, length in enumerate([1910, 120, 1796, 118, 1914, 250, 1916, 122]):
        prefix = shared if length > len(shared) else []
        prompt = prefix + chance.choices(range(1000, 9000), k=length - len(prefix))
        sampling = [{"top_p": 1.0}, {"top_p": 0.9}, {"temperature": 0.0}][i % 3]
        requests.append((prompt, SamplingParams(seed=i, max_tokens=20, ignore_eos=True, logprobs=0, **sampling)))
    return requests


def answer(llm: LLM, requests: list[tuple[list[int], SamplingParams]], adapters: Any = None) -> list[Answer]:
    """Answers the requests together, from an empty cache."""
    llm.reset_prefix_cache()
    prompts = [{"prompt_token_ids": prompt} for prompt, _ in requests]
    results = llm.generate(prompts, [how for _, how in requests], lora_request=adapters, use_tqdm=False)
    outputs = [result.outputs[0] for result in results]
    return [[(token, of[token].logprob) for token, of in zip(o.token_ids, o.logprobs, strict=True)] for o in outputs]


class Refusals(unittest.TestCase):
    def test_an_unknown_release_is_refused(self) -> None:
        for release, part in ("0.32.1", "Worker"), ("0.37.0", "Middleware"):
            program = f"import vllm; vllm.__version__ = '{release}'; from tapseal_vllm import {part}"
            folder = Path(tapseal_vllm.__file__).parents[1]
            result = subprocess.run([sys.executable, "-c", program], cwd=folder, capture_output=True, check=False)
            self.assertIn(f"ImportError: tapseal_vllm does not know vLLM {release}".encode(), result.stderr)

    def test_a_gpu_needs_vllms_invariant_mode_and_may_have_parallel_workers(self) -> None:
        config = mock.Mock(speculative_config=None)
        config.parallel_config.configure_mock(enable_eplb=False, distributed_executor_backend="mp", world_size=8)
        with mock.patch.object(portable, "current_platform", mock.Mock(is_cpu=lambda: False)):
            with self.assertRaisesRegex(ValueError, "does not support a GPU without VLLM_BATCH_INVARIANT=1$"):
                portable.PortableWorker(config)
            with mock.patch.object(portable, "envs", mock.Mock(VLLM_ALLOW_RUNTIME_LORA_UPDATING=False)) as envs:
                envs.configure_mock(VLLM_BATCH_INVARIANT=True, VLLM_SERVER_DEV_MODE=False)
                portable.refuse(portable.unsupported_anywhere(config))

    def test_idle_work_on_a_gpu_needs_its_package(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, TAPSEAL_IDLE_TICK_MS="0"))
        self.enterContext(mock.patch.object(idle, "BY_TRITON", True))
        with mock.patch.dict(sys.modules, tapseal_gpu=None), self.assertRaisesRegex(ValueError, "without tapseal_gpu"):
            start()

    def test_speculation_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "does not support speculative decoding"):
            start(speculative_config={"method": "ngram", "num_speculative_tokens": 3})

    def test_a_server_that_fails_the_self_test_does_not_start(self) -> None:
        with (
            mock.patch.object(attention, "attend", arithmetic.stock_attention),
            self.assertRaises(selftest.NotInvariant),
        ):
            start()


class Fixes(unittest.TestCase):
    llm: LLM
    alone: list[Answer]

    @classmethod
    def setUpClass(cls) -> None:
        cls.llm = start()
        cls.alone = [answer(cls.llm, [request])[0] for request in traffic()]

    def count(self, name: str) -> int:
        return sum(metric.value for metric in self.llm.get_metrics() if metric.name == name)

    def self_test(self) -> None:
        self.llm.reset_prefix_cache()
        self.llm.collective_rpc(selftest.run)

    def test_batches_chunks_the_cache_and_preemption_change_no_bit(self) -> None:
        before = {name: self.count(name) for name in ("vllm:prefix_cache_hits", "vllm:num_preemptions")}
        self.assertEqual(answer(self.llm, traffic()), self.alone)
        for name, count in before.items():
            self.assertGreater(self.count(name), count, name)

    def want_variant(self) -> None:
        """Checks that real answers now depend on their batch, and that the self-test can tell."""
        together = zip(traffic(), answer(self.llm, traffic()), strict=True)
        self.assertTrue(any(answer(self.llm, [request]) != [batched] for request, batched in together))
        self.assertRaises(selftest.NotInvariant, self.self_test)

    def test_a_lone_row_must_be_doubled(self) -> None:
        with mock.patch.object(ops, "onednn_mm", arithmetic.stock_product):
            self.want_variant()

    def test_the_self_test_finds_a_kernel_that_changes_few_rows(self) -> None:
        stock_step = selftest.Bench.step

        def step(bench: selftest.Bench, *spans: selftest.Span) -> torch.Tensor:
            """One token of all those compared has other bits, and only in a step of five."""
            rows, odd = stock_step(bench, *spans), bench.end - 7
            return rows + 1 if len(rows) == 5 and spans[0].start <= odd < spans[0].end else rows

        with mock.patch.object(selftest.Bench, "step", step):
            self.assertRaises(selftest.NotInvariant, self.self_test)

    def test_attention_must_be_replaced(self) -> None:
        with mock.patch.object(ops, "cpu_attention_with_kv_cache", arithmetic.stock_attention):
            self.want_variant()


class Processors(unittest.TestCase):
    def test_amx_is_switched_off_and_other_processors_are_left_alone(self) -> None:
        for has_amx, limit in (True, "AVX512_CORE_BF16"), (False, None):
            with (
                mock.patch.dict(os.environ),
                mock.patch.object(torch.cpu, "_is_amx_tile_supported", return_value=has_amx),
            ):
                os.environ.pop("ONEDNN_MAX_CPU_ISA", None)
                arithmetic.install()
                self.assertEqual(os.environ.get("ONEDNN_MAX_CPU_ISA"), limit)

    def test_the_environment_cannot_switch_amx_on_again(self) -> None:
        for given, limit in ("ALL", "AVX512_CORE_BF16"), ("avx512_core_amx", "AVX512_CORE_BF16"), ("AVX2", "AVX2"):
            with (
                mock.patch.dict(os.environ, ONEDNN_MAX_CPU_ISA=given),
                mock.patch.object(torch.cpu, "_is_amx_tile_supported", return_value=True),
            ):
                arithmetic.install()
                self.assertEqual(os.environ["ONEDNN_MAX_CPU_ISA"], limit)


class Errors(unittest.TestCase):
    def test_a_shortage_is_marked_in_whatever_words_it_is_wrapped(self) -> None:
        def report(work: Any) -> str:
            try:
                try:
                    work()
                except Exception as error:
                    raise ValueError("The template is wrong.") from error
            except ValueError as wrapped:
                return str(create_error_response(wrapped).error.message)
            return ""

        errors.mark_shortages()
        self.assertIn("temporarily unavailable", report(lambda: np.zeros(1 << 50)))
        self.assertIn("temporarily unavailable", report(lambda: torch.zeros(1 << 50)))
        self.assertEqual("The template is wrong.", report(lambda: int("MemoryError")))


class IdleWork(unittest.TestCase):
    def test_a_unit_that_fails_has_no_result_and_does_not_stop_the_engine(self) -> None:
        idler, result = loop.Idler(0), Future[str]()
        idler.tasks["large"] = mock.Mock(__next__=mock.Mock(side_effect=torch.OutOfMemoryError)), result
        idler.work()
        self.assertEqual((result.result(0), idler.tasks), ("", {}))


class SharedConnections(unittest.IsolatedAsyncioTestCase):
    """internal/engine has the tests with a real server and gateway."""

    def connect(self, app: Any) -> None:
        self.sent: asyncio.Queue[Any] = asyncio.Queue()  # by the gateway
        self.received: asyncio.Queue[Any] = asyncio.Queue(1)
        self.stopping = False
        self.connection = streams.Connection(app, {}, lambda: self.stopping)
        self.serving = asyncio.create_task(self.connection.serve(self.sent.get, self.received.put))

    def send(self, kind: bytes, number: int, data: bytes = b"") -> None:
        for byte in streams.FRAME.pack(kind, number, len(data)) + data:
            self.sent.put_nowait({"body": bytes([byte]), "more_body": True})

    async def settle(self) -> None:
        for _ in range(100):
            await asyncio.sleep(0)

    async def test_a_gateway_that_stalls_makes_streams_wait_and_loses_no_byte(self) -> None:
        parts = [bytes([i]) * size for i, size in enumerate([1000, 3 * streams.LONGEST_FRAME] * 4)]

        async def app(scope: Any, receive: Any, send: Any) -> None:
            for part in parts:
                await send({"type": "http.response.body", "body": part})

        self.connect(app)
        self.send(b"O", 1, b"/\n\n")
        await self.settle()
        self.assertTrue(self.connection.hang_ups)
        self.assertLess(len(self.connection.unsent), streams.MOST_UNSENT + 2 * streams.LONGEST_FRAME)
        kind, data, body = b"", b"", b""
        while kind != b"E":
            data = data or (await self.received.get()).get("body", b"")
            if data:
                kind, _, size = streams.FRAME.unpack_from(data)
                self.assertLessEqual(size, streams.LONGEST_FRAME)
                body, data = body + data[streams.FRAME.size :][:size], data[streams.FRAME.size + size :]
        self.assertTrue(body == b"".join(parts))

    async def test_a_stopping_server_says_so_and_hangs_up_after_the_last_stream(self) -> None:
        self.connect(lambda scope, receive, send: asyncio.gather(receive(), receive()))
        await self.received.get()
        self.send(b"O", 1, b"/\n\n")
        self.stopping = True
        self.assertEqual((await self.received.get())["body"], streams.FRAME.pack(b"G", 0, 0))
        await asyncio.sleep(3 * streams.LOOK_EVERY)
        self.assertFalse(self.serving.done())
        self.send(b"C", 1)
        self.assertEqual((await self.received.get())["body"], streams.FRAME.pack(b"E", 1, 0))
        await self.serving

    async def test_what_is_no_frame_ends_the_connection_and_its_streams(self) -> None:
        for bad in (b"?", 2, 0), (b"O", 1, 0), (b"O", 2, streams.LONGEST_FRAME + 1):
            self.connect(lambda scope, receive, send: asyncio.gather(receive(), receive()))
            await self.received.get()
            self.send(b"O", 1, b"/\n\n")
            self.sent.put_nowait({"body": streams.FRAME.pack(*bad), "more_body": True})
            await self.serving
            await self.settle()
            self.assertFalse(self.connection.hang_ups)

    def test_nothing_is_shared_if_anything_is_in_between(self) -> None:
        def is_direct(claimed: str, *peer: object) -> bool:
            return streams.is_direct({"headers": [(b"tapseal-from", claimed.encode())], "client": peer})

        self.assertTrue(is_direct("10.0.0.7:80", "::ffff:10.0.0.7", 80) and is_direct("[fe80::1%a]:80", "fe80::1", 80))
        self.assertFalse(is_direct("10.0.0.7:80", "10.0.0.7", 81) or is_direct("10.0.0.7:80", "10.0.0.8", 80))
        self.assertFalse(is_direct("", "10.0.0.7", 80) or is_direct("10.0.0.7:80"))
        ours = ["tapseal_vllm.Middleware"]
        self.assertTrue(streams.may_offer(Namespace(middleware=ours, api_server_count=None)))
        self.assertFalse(streams.may_offer(Namespace(middleware=ours, api_server_count=2)))
        self.assertFalse(streams.may_offer(Namespace(middleware=[*ours, "site.Quotas"], api_server_count=1)))


class Filters(unittest.TestCase):
    def test_a_row_is_filtered_as_vllm_would_filter_it_alone(self) -> None:
        logits = 50 * torch.randn(4, 100, generator=torch.Generator().manual_seed(1))
        k, p = torch.tensor([100, 5, 100, 5]), torch.tensor([1, 1, 0.5, 0.5])
        settings = [(None, None), (k[1:2], None), (None, p[2:3]), (k[3:], p[3:])]
        alone = torch.cat([apply_top_k_top_p_pytorch(logits[[i]], *how) for i, how in enumerate(settings)])
        self.assertTrue(torch.equal(arithmetic.filter_each_row(logits.clone(), k, p), alone))
        self.assertFalse(torch.equal(apply_top_k_top_p_pytorch(logits.clone(), k, p), alone))


class Sampler(unittest.TestCase):
    """The one for later releases on GPUs. It is plain PyTorch, so it runs here too."""

    def setUp(self) -> None:
        chance = torch.Generator().manual_seed(1)
        self.logits = (3 * torch.randn(150, 5000, generator=chance)).bfloat16().float()  # with many equal ones
        self.logits[::7, 1::2] = -torch.inf  # as a grammar leaves them
        self.k = torch.tensor([5000, 1, 40, 4999, 5000]).repeat(30)
        self.p = torch.tensor([0.8, 1, 0.95, 1e-30, 0.5, 0.999]).repeat(25)

    def test_it_keeps_what_a_naive_loop_does_in_any_batch(self) -> None:
        together = sampler.apply_top_k_top_p(self.logits.clone(), self.k, self.p)
        for row, k, p, got in zip(self.logits, self.k, self.p, together, strict=True):
            values = row.tolist()
            likeliest = sorted(range(len(values)), key=lambda token: -values[token])[:k]
            chances, kept, mass = row[likeliest].double().softmax(0).tolist(), [], 0.0
            for token, chance in zip(likeliest, chances, strict=True):
                if mass < p.item() or p == 1:
                    kept.append(token)
                mass += chance
            want = torch.full_like(row, -torch.inf)
            want[kept] = row[kept]
            self.assertTrue(torch.equal(got, want))
            alone = sampler.apply_top_k_top_p(
                row[None].clone(), k[None] if k < 5000 else None, p[None] if p < 1 else None
            )
            self.assertTrue(torch.equal(alone[0], want))

    def test_it_takes_the_place_of_vllms_wherever_that_was_imported(self) -> None:
        users = [importlib.import_module(f"vllm.v1.{name}") for name in USERS_OF_TOP_P]
        stock = mock.Mock()
        for module in users:
            self.enterContext(mock.patch.object(module, "apply_top_k_top_p", stock))
        sampler.install()
        self.assertEqual([module.apply_top_k_top_p for module in users], [sampler.apply_top_k_top_p] * len(users))


class Attention(unittest.TestCase):
    """The last tokens of a context that ends just inside its third segment."""

    LENGTH, TOKENS, HEADS, KV_HEADS = 8270, 150, 6, 2

    def attend(self, qkv: list[torch.Tensor], window: int, block_size: int, starts: list[int]) -> torch.Tensor:
        """Presents the tokens as requests with the given starts. Unused parts of the cache hold NaNs."""
        query, keys, values = qkv
        blocks, at = torch.randperm(self.LENGTH // block_size + 1), torch.arange(self.LENGTH)
        cache = query.new_full((len(blocks), self.KV_HEADS, 2 * block_size, query.shape[2]), torch.nan)
        key_cache, value_cache = cache.chunk(2, dim=2)
        slots = blocks[at // block_size] * block_size + at % block_size
        ops.cpu_attn_reshape_and_cache(keys, values, key_cache, value_cache, slots, attention.plain_layout())
        bounds, output = torch.tensor([*starts, self.TOKENS]).int(), torch.empty_like(query)
        attention.attend(
            query=query,
            key_cache=key_cache,
            value_cache=value_cache,
            output=output,
            query_start_loc=bounds,
            seq_lens=self.LENGTH - self.TOKENS + bounds[1:],
            block_table=blocks.int().repeat(len(starts), 1),
            scale=0.3,
            sliding_window=window,
            causal=True,
            softcap=0,
            alibi_slopes=None,
            s_aux=None,
        )
        return output

    def naive(self, qkv: list[torch.Tensor], window: int) -> torch.Tensor:
        back = torch.arange(self.LENGTH)[-self.TOKENS :, None] - torch.arange(self.LENGTH)
        seen = (back >= 0) & (back < (window if window > 0 else self.LENGTH))
        wide = [tensor.double().transpose(0, 1) for tensor in qkv]
        return scaled_dot_product_attention(*wide, seen, scale=0.3, enable_gqa=True).transpose(0, 1)

    def test_it_is_right_and_no_batch_block_size_or_thread_changes_a_bit(self) -> None:
        self.addCleanup(torch.set_num_threads, torch.get_num_threads())
        torch.manual_seed(1)
        # float32 has no rounding of the result to hide a change of order.
        for (dtype, size), window in itertools.product([(torch.float32, 96), (torch.bfloat16, 64)], [-1, 1, 50, 4100]):
            with self.subTest(dtype=dtype, window=window):
                shapes = (self.TOKENS, self.HEADS), (self.LENGTH, self.KV_HEADS), (self.LENGTH, self.KV_HEADS)
                qkv = [torch.randn(*shape, size).to(dtype) for shape in shapes]
                whole = self.attend(qkv, window, 128, [0])
                rounding = torch.finfo(dtype).eps
                torch.testing.assert_close(whole.double(), self.naive(qkv, window), atol=1e-4, rtol=rounding)
                for threads, block_size, starts in (1, 128, list(range(self.TOKENS))), (3, 32, [0, 1, 4, 71, 73]):
                    torch.set_num_threads(threads)
                    self.assertTrue(selftest.same_bits(self.attend(qkv, window, block_size, starts), whole))


class Weights(unittest.TestCase):
    def test_the_hash_is_fixed_and_one_bit_of_the_file_changes_it(self) -> None:
        [declared] = start().collective_rpc("identity")
        self.assertEqual(declared["weights"], "b3a4aca3ddba8bbe3596218c2d7ab1bc35995c8e0fcc1c5fcb9cd45bd4f2616c")
        copy = shutil.copytree(MODEL, Path(self.enterContext(tempfile.TemporaryDirectory()), "copy"))
        stored = bytearray((copy / "model.safetensors").read_bytes())
        stored[-100_000] ^= 1  # in a matrix that vLLM packs, and then drops
        (copy / "model.safetensors").write_bytes(stored)
        [changed] = start(copy).collective_rpc("identity")
        self.assertNotEqual(changed["weights"], declared["weights"])
        self.assertNotEqual(changed["run"], declared["run"])

    def test_the_hash_covers_every_parallel_workers_part(self) -> None:
        self.assertEqual(weights.of_all(["a"]), "a")
        self.assertEqual(len({weights.of_all(parts) for parts in (["a", "b"], ["b", "a"], ["a", "c"])}), 3)


class Adapters(unittest.TestCase):
    def test_adapters_and_the_base_model_share_batches_and_cannot_be_swapped(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        choices = [None, *(LoRARequest(str(n), n, str(folder / str(n))) for n in (1, 2, 3))]
        for n in 1, 2, 3:
            write_adapter(MODEL, folder / str(n), seed=n)
        llm = start(enable_lora=True, max_loras=2)  # so one is always on disk
        requests, adapters = [request for request in traffic()[1:4:2] for _ in choices], 2 * choices
        alone = [answer(llm, [request], [adapter])[0] for request, adapter in zip(requests, adapters, strict=True)]
        self.assertEqual(len({tuple(tokens) for tokens in alone}), len(alone))
        self.assertEqual(answer(llm, requests, adapters), alone)

        with mock.patch.object(AdapterArithmetic, "add_lora_linear", AdapterArithmetic.__bases__[0].add_lora_linear):
            [base, tuned, _] = answer(llm, requests[:3], adapters[:3])
        self.assertNotEqual(base, alone[0])
        self.assertEqual(tuned[0][0], alone[1][0][0])  # vLLM's own arithmetic is right for an adapter
        self.assertAlmostEqual(tuned[0][1], alone[1][0][1], delta=0.15)

        self.assertEqual(len(set(llm.collective_rpc("identity")[0]["adapters"].values())), 3)
        write_adapter(MODEL, folder / "3", seed=4)
        with self.assertRaisesRegex(ValueError, "has changed since vLLM started"):
            answer(llm, requests[:1], choices[3:])


class Seeds(unittest.TestCase):
    def test_a_generator_must_be_hidden_between_chunks(self) -> None:
        doomed = start()
        stock = mock.patch.object(tapseal_vllm.Worker, "sample_tokens", CPUWorker.sample_tokens)
        with stock, self.assertRaisesRegex(RuntimeError, "offset"):
            answer(doomed, traffic()[:1])


if __name__ == "__main__":
    unittest.main()

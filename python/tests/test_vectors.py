"""Holds the package to the golden vectors. The Go tests in test/clients run this, and also have forged responses."""

import json
import unittest
from pathlib import Path

from tapseal._accord import Accord
from tapseal._receipt import Receipt, Sent
from tapseal._wire import expect

VECTORS = json.loads((Path(__file__).parents[2] / "docs/spec/vectors.json").read_text("utf-8"))
EXCHANGES = VECTORS["exchanges"]
ACCORD = Accord(bytes.fromhex(VECTORS["accord"]["first"]))


def check(accord, exchange, text, response=None):
    receipt = Receipt(text)
    expect(accord.key_of(receipt.signature), "the release lacks a valid signature")
    sent = Sent(exchange["request"].encode())
    sent.add((response or exchange["response"]).encode())
    sent.check(accord, receipt)


class Vectors(unittest.TestCase):
    def each_fails(self, invalid, attempt):
        self.assertTrue(invalid)
        for v in invalid:
            with self.subTest(v["why"]), self.assertRaisesRegex(ValueError, v["fails"]):
                attempt(v)

    def test_each_receipt_covers_its_request_and_its_response(self):
        self.assertEqual(ACCORD.id.hex(), VECTORS["accord_id"])
        self.assertTrue(EXCHANGES)
        for exchange in EXCHANGES:
            check(ACCORD, exchange, exchange["receipt"])

    def test_invalid_receipts_fail(self):
        self.each_fails(VECTORS["invalid_receipts"], lambda v: check(ACCORD, EXCHANGES[v["exchange"]], v["receipt"]))

    def test_no_character_of_a_receipt_can_change(self):
        text = EXCHANGES[0]["receipt"]
        for i, c in enumerate(text):
            with self.subTest(i), self.assertRaises(ValueError):
                check(ACCORD, EXCHANGES[0], text[:i] + ("B" if c == "A" else "A") + text[i + 1 :])

    def test_an_amendment_adds_a_taps_new_key_and_its_old_receipts_stay_valid(self):
        v = VECTORS["accord"]
        amended, exchange = Accord(bytes.fromhex(v["amended"])), EXCHANGES[v["exchange"]]
        self.assertEqual(amended.id, ACCORD.id)
        with self.assertRaisesRegex(ValueError, "lacks a valid signature"):
            check(ACCORD, exchange, v["receipt_by_new_key"])
        check(amended, exchange, v["receipt_by_new_key"])
        check(amended, exchange, exchange["receipt"])

    def test_amendments_that_list_all_their_terms_may_come_before_and_after_edits(self) -> None:
        v = VECTORS["accord"]
        check(Accord(bytes.fromhex(v["amended_in_both_forms"])), EXCHANGES[v["exchange"]], v["receipt_by_new_key"])

    def test_invalid_amendments_fail(self):
        self.each_fails(VECTORS["accord"]["invalid"], lambda v: Accord(bytes.fromhex(v["accord"])))

    def test_a_receipt_under_a_release_schedule_covers_what_was_released(self):
        v = VECTORS["schedule"]
        accord, exchange = Accord(bytes.fromhex(v["accord"])), EXCHANGES[v["exchange"]]
        self.assertEqual(accord.id.hex(), v["accord_id"])
        check(accord, exchange, v["receipt"], v["response"])

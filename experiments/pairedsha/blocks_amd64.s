//go:build !purego

#include "textflag.h"

// SHA-256's compression function (FIPS 180-4, 6.2.2) for two hashes at once, with x86's instructions for it.
//
// The first hash has its words ABEF and CDGH in X1 and X2, and the last 16 words of its schedule in X3 to X6.
// The second has X7, X8, and X9 to X12. X14 makes words big-endian, and X0 and X13 are scratch.

// LOAD and STORE move a chaining value between its 32 bytes and two registers.
#define LOAD(at, abef, cdgh) \
	MOVOU (at), X0; PSHUFB X14, X0; MOVOU 16(at), abef; PSHUFB X14, abef; \
	MOVO abef, cdgh; SHUFPS $0x11, X0, abef; SHUFPS $0xbb, X0, cdgh
#define STORE(abef, cdgh, at) \
	MOVO abef, X0; SHUFPS $0xbb, cdgh, X0; PSHUFB X14, X0; MOVOU X0, (at); \
	SHUFPS $0x11, cdgh, abef; PSHUFB X14, abef; MOVOU abef, 16(at)

// READ takes four words from each input.
#define READ(offset, w, v) MOVOU offset(SI), w; PSHUFB X14, w; MOVOU offset(DI), v; PSHUFB X14, v

// EXTEND replaces the oldest four words of a schedule, in w0, with the next four.
#define EXTEND(w0, w1, w2, w3) SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDD X13, w0; SHA256MSG2 w3, w0

// ROUNDS does four rounds of each hash.
#define FOUR(offset, w, abef, cdgh) \
	MOVOU offset(DX), X0; PADDD w, X0; SHA256RNDS2 X0, abef, cdgh; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef
#define ROUNDS(offset, w, v) FOUR(offset, w, X1, X2); FOUR(offset, v, X7, X8)

#define ADD_SAVED(offset, words) MOVOU offset(SP), X0; PADDD X0, words

// func blocks(x, y *[32]byte, p, q *byte, n int)
TEXT ·blocks(SB), NOSPLIT, $64-40
	MOVQ x+0(FP), AX
	MOVQ y+8(FP), BX
	MOVQ p+16(FP), SI
	MOVQ q+24(FP), DI
	MOVQ n+32(FP), CX
	LEAQ ·roundConstants(SB), DX
	MOVOU bigEndian<>(SB), X14
	LOAD(AX, X1, X2)
	LOAD(BX, X7, X8)

block:
	MOVOU X1, 0(SP); MOVOU X2, 16(SP); MOVOU X7, 32(SP); MOVOU X8, 48(SP)
	READ(0, X3, X9); ROUNDS(0, X3, X9)
	READ(16, X4, X10); ROUNDS(16, X4, X10)
	READ(32, X5, X11); ROUNDS(32, X5, X11)
	READ(48, X6, X12); ROUNDS(48, X6, X12)
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS(64, X3, X9)
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS(80, X4, X10)
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS(96, X5, X11)
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS(112, X6, X12)
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS(128, X3, X9)
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS(144, X4, X10)
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS(160, X5, X11)
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS(176, X6, X12)
	EXTEND(X3, X4, X5, X6); EXTEND(X9, X10, X11, X12); ROUNDS(192, X3, X9)
	EXTEND(X4, X5, X6, X3); EXTEND(X10, X11, X12, X9); ROUNDS(208, X4, X10)
	EXTEND(X5, X6, X3, X4); EXTEND(X11, X12, X9, X10); ROUNDS(224, X5, X11)
	EXTEND(X6, X3, X4, X5); EXTEND(X12, X9, X10, X11); ROUNDS(240, X6, X12)
	ADD_SAVED(0, X1); ADD_SAVED(16, X2); ADD_SAVED(32, X7); ADD_SAVED(48, X8)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JNZ block

	STORE(X1, X2, AX)
	STORE(X7, X8, BX)
	RET

DATA bigEndian<>+0(SB)/8, $0x0405060700010203
DATA bigEndian<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL bigEndian<>(SB), RODATA|NOPTR, $16

// Every processor with the instructions for SHA also has SSSE3, for PSHUFB and PALIGNR.
//
// func hasInstructions() bool
TEXT ·hasInstructions(SB), NOSPLIT, $0-1
	MOVB $0, ret+0(FP)
	XORL AX, AX
	CPUID
	CMPL AX, $7
	JB done
	MOVL $7, AX
	XORL CX, CX
	CPUID
	BTL $29, BX
	SETCS ret+0(FP)

done:
	RET

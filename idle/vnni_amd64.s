//go:build !purego

#include "textflag.h"

// vnni_amd64.go says what these functions do. A tile is in Z0 to Z15: column j has its first 16 rows in Z(2j), and the
// other 16 in Z(2j+1).

#define START(j, upper, lower) \
	VPBROADCASTD (4*j)(DX), upper; \
	VMOVDQU32    upper, lower

// MULTIPLY adds the products of four weights, and of the group of activations in Z16 and Z17, to one column.
#define MULTIPLY(weights, upper, lower) \
	VPBROADCASTD weights, Z18;    \
	VPDPBUSD     Z18, Z16, upper; \
	VPDPBUSD     Z18, Z17, lower

// MIX is the function mix, with its multipliers in Z20 and Z21. It also adds the result to sum.
#define MIX(h, sum) \
	VPSRLD  $16, h, Z18; \
	VPXORD  Z18, h, h;   \
	VPMULLD Z20, h, h;   \
	VPSRLD  $13, h, Z18; \
	VPXORD  Z18, h, h;   \
	VPMULLD Z21, h, h;   \
	VPSRLD  $16, h, Z18; \
	VPXORD  Z18, h, h;   \
	VPADDD  h, sum, sum

// APPEND shifts each lane of bytes down by a byte, and puts h's top byte above. Z22 has the mask of a top byte, and the
// truth table 0xd8 takes a bit from h where the mask is set.
#define APPEND(h, bytes) \
	VPSRLD     $8, bytes, bytes; \
	VPTERNLOGD $0xd8, Z22, h, bytes

// FINISH mixes four adjacent columns of 16 rows, and stores their top bytes as activations. Z23 has add128.
#define FINISH(a, b, c, d, sum, next) \
	MIX(a, sum);         \
	MIX(b, sum);         \
	MIX(c, sum);         \
	MIX(d, sum);         \
	APPEND(b, a);        \
	APPEND(c, a);        \
	APPEND(d, a);        \
	VPXORD    Z23, a, a; \
	VMOVDQU32 a, next

#define CONSTANT(value, vector) \
	MOVL         $value, AX; \
	VPBROADCASTD AX, vector

// func tile(activations *group, weights *byte, width int, start *int32, next *group, sums *uint32)
TEXT ·tile(SB), NOSPLIT, $0-48
	MOVQ activations+0(FP), SI
	MOVQ weights+8(FP), DI
	MOVQ width+16(FP), BX
	MOVQ start+24(FP), DX
	LEAQ (BX)(BX*2), R8 // three rows of weights
	LEAQ (DI)(BX*4), R9 // the fifth row
	LEAQ (DI)(BX*1), CX // the end of the first row
	LEAQ (DI)(BX*8), R10 // the weights of the next eight columns
	START(0, Z0, Z1)
	START(1, Z2, Z3)
	START(2, Z4, Z5)
	START(3, Z6, Z7)
	START(4, Z8, Z9)
	START(5, Z10, Z11)
	START(6, Z12, Z13)
	START(7, Z14, Z15)

	PCALIGN $64

loop:
	VMOVDQU32 (SI), Z16
	VMOVDQU32 64(SI), Z17
	MULTIPLY((DI), Z0, Z1)
	MULTIPLY((DI)(BX*1), Z2, Z3)
	MULTIPLY((DI)(BX*2), Z4, Z5)
	MULTIPLY((DI)(R8*1), Z6, Z7)
	MULTIPLY((R9), Z8, Z9)
	MULTIPLY((R9)(BX*1), Z10, Z11)
	MULTIPLY((R9)(BX*2), Z12, Z13)
	MULTIPLY((R9)(R8*1), Z14, Z15)

	// Fetch the next weights as fast as these are used. A prefetch beyond their end does no harm.
	PREFETCHT0 (R10)
	ADDQ       $32, R10

	ADDQ $128, SI
	ADDQ $4, DI
	ADDQ $4, R9
	CMPQ DI, CX
	JNE  loop

	CONSTANT(0x85ebca6b, Z20)
	CONSTANT(0xc2b2ae35, Z21)
	CONSTANT(0xff000000, Z22)
	CONSTANT(0x80808080, Z23)
	MOVQ      next+32(FP), DI
	MOVQ      sums+40(FP), DX
	VMOVDQU32 (DX), Z16
	VMOVDQU32 64(DX), Z17
	FINISH(Z0, Z2, Z4, Z6, Z16, (DI))
	FINISH(Z1, Z3, Z5, Z7, Z17, 64(DI))
	FINISH(Z8, Z10, Z12, Z14, Z16, 128(DI))
	FINISH(Z9, Z11, Z13, Z15, Z17, 192(DI))
	VMOVDQU32 Z16, (DX)
	VMOVDQU32 Z17, 64(DX)
	VZEROUPPER
	RET

// func sumTimes128(weights *byte, width int) int32
TEXT ·sumTimes128(SB), NOSPLIT, $0-20
	MOVQ   weights+0(FP), DI
	MOVQ   width+8(FP), CX
	CONSTANT(0x80808080, Z1)
	VPXORD Z0, Z0, Z0

loop:
	VPDPBUSD -64(DI)(CX*1), Z1, Z0
	SUBQ     $64, CX
	JNZ      loop

	// Add up the 16 lanes.
	VEXTRACTI64X4 $1, Z0, Y1
	VPADDD        Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPADDD        X1, X0, X0
	VPHADDD       X0, X0, X0
	VPHADDD       X0, X0, X0
	VMOVD         X0, AX
	MOVL          AX, ret+16(FP)
	VZEROUPPER
	RET

#define EACH_SUM(do) \
	do(Z0, 0); do(Z1, 1); do(Z2, 2); do(Z3, 3); do(Z4, 4); do(Z5, 5); do(Z6, 6); do(Z7, 7); \
	do(Z8, 8); do(Z9, 9); do(Z10, 10); do(Z11, 11); do(Z12, 12); do(Z13, 13); do(Z14, 14); do(Z15, 15)

#define CLEAR(sum, number) VPXORD sum, sum, sum
#define INT8(sum, number) VPDPBUSD Z16, Z16, sum
#define FP32(sum, number) VFMADD231PS Z16, Z16, sum

// BF16 is VDPBF16PS Z16, Z16, sum, which the assembler lacks.
#define BF16(sum, number) \
	BYTE $0x62; BYTE $(0xb2-16*(number&8)); BYTE $0x7e; BYTE $0x40; BYTE $0x52; BYTE $(0xc0+8*(number&7))

// SPIN multiplies zeros for CX rounds. They draw the least power, and so allow the highest clock.
#define SPIN(multiply) \
	CLEAR(Z16, 16);     \
	EACH_SUM(CLEAR);    \
loop:                   \
	EACH_SUM(multiply); \
	DECQ CX;            \
	JNZ  loop;          \
	VZEROUPPER

// func spin(rounds int)
TEXT ·spin(SB), NOSPLIT, $0-8
	MOVQ rounds+0(FP), CX
	SPIN(INT8)
	RET

// func spinFP32(rounds int)
TEXT ·spinFP32(SB), NOSPLIT, $0-8
	MOVQ rounds+0(FP), CX
	SPIN(FP32)
	RET

// func spinBF16(rounds int)
TEXT ·spinBF16(SB), NOSPLIT, $0-8
	MOVQ rounds+0(FP), CX
	SPIN(BF16)
	RET

#include "go_asm.h"
#include "textflag.h"

// Go's assembler lacks these instructions. The arguments are the numbers of vector registers, the result's last.
#define SSHLL_14_4S(n, d) WORD $(0x0f1ea400 | n<<5 | d)
#define SSHLL2_14_4S(n, d) WORD $(0x4f1ea400 | n<<5 | d)
#define FADD_4S(m, n, d) WORD $(0x4e20d400 | m<<16 | n<<5 | d)
#define FDIV_4S(m, n, d) WORD $(0x6e20fc00 | m<<16 | n<<5 | d)
#define FMUL_4S(m, n, d) WORD $(0x6e20dc00 | m<<16 | n<<5 | d)
#define FCVTNS_4S(n, d) WORD $(0x4e21a800 | n<<5 | d)
#define SQRDMULH_8H(m, n, d) WORD $(0x6e60b400 | m<<16 | n<<5 | d)
#define SSHR_6_8H(n, d) WORD $(0x4f1a0400 | n<<5 | d)

// V31 is zero.
#define ADD_SHIFTED(byteOffset, vector) \
	VEXT $byteOffset, vector.B16, V31.B16, V20.B16; \
	VADD V20.H8, vector.H8, vector.H8

#define ADD_STEPS(register) \
	VLD1 (register), [V2.H8, V3.H8]; \
	VADD V6.H8, V2.H8, V2.H8;        \
	VADD V7.H8, V3.H8, V3.H8;        \
	VST1 [V2.H8, V3.H8], (register)

// func predictAndLearnNatively(r0, r1, r2, r3 *Row, learningRate, dither, query int) (symbol int, end, frequency uint64)
TEXT ·predictAndLearnNatively(SB), NOSPLIT, $64-80
	MOVD r0+0(FP), R0
	MOVD r1+8(FP), R1
	MOVD r2+16(FP), R2
	MOVD r3+24(FP), R3
	MOVD query+48(FP), R4

	// V0 and V1 hold the logits.
	VLD1 (R0), [V0.H8, V1.H8]
	VLD1 (R1), [V2.H8, V3.H8]
	VLD1 (R2), [V4.H8, V5.H8]
	VLD1 (R3), [V6.H8, V7.H8]
	VADD V2.H8, V0.H8, V0.H8
	VADD V3.H8, V1.H8, V1.H8
	VADD V6.H8, V4.H8, V4.H8
	VADD V7.H8, V5.H8, V5.H8
	VADD V4.H8, V0.H8, V0.H8
	VADD V5.H8, V1.H8, V1.H8

	// V2 to V5 hold the odds.
	MOVW $0x3f800000, R5
	VDUP R5, V20.S4
	SSHLL_14_4S(0, 2)
	SSHLL2_14_4S(0, 3)
	SSHLL_14_4S(1, 4)
	SSHLL2_14_4S(1, 5)
	VADD V20.S4, V2.S4, V2.S4
	VADD V20.S4, V3.S4, V3.S4
	VADD V20.S4, V4.S4, V4.S4
	VADD V20.S4, V5.S4, V5.S4

	// Each element of V6 holds their sum.
	FADD_4S(3, 2, 6)
	FADD_4S(5, 4, 7)
	FADD_4S(7, 6, 6)
	VEXT   $8, V6.B16, V6.B16, V7.B16
	FADD_4S(7, 6, 6)
	VREV64 V6.S4, V7.S4
	FADD_4S(7, 6, 6)

	// V0 and V1 hold the shares.
	MOVD   $const_frequencyScale, R5
	SCVTFS R5, F7
	VDUP   V7.S[0], V7.S4
	FDIV_4S(6, 7, 6)
	FMUL_4S(6, 2, 2)
	FMUL_4S(6, 3, 3)
	FMUL_4S(6, 4, 4)
	FMUL_4S(6, 5, 5)
	FCVTNS_4S(2, 2)
	FCVTNS_4S(3, 3)
	FCVTNS_4S(4, 4)
	FCVTNS_4S(5, 5)
	VUZP1  V3.H8, V2.H8, V0.H8
	VUZP1  V5.H8, V4.H8, V1.H8

	// V2 and V3 hold the frequencies, and V4 and V5 the cumulative ones.
	VEOR  V31.B16, V31.B16, V31.B16
	VCMEQ V31.H8, V31.H8, V20.H8
	VSUB  V20.H8, V0.H8, V2.H8
	VSUB  V20.H8, V1.H8, V3.H8
	VMOV  V2.B16, V4.B16
	VMOV  V3.B16, V5.B16
	ADD_SHIFTED(14, V4)
	ADD_SHIFTED(14, V5)
	ADD_SHIFTED(12, V4)
	ADD_SHIFTED(12, V5)
	ADD_SHIFTED(8, V4)
	ADD_SHIFTED(8, V5)
	VDUP  V4.H[7], V20.H8
	VADD  V20.H8, V5.H8, V5.H8
	MOVD  $tables-64(SP), R6
	VST1  [V2.H8, V3.H8, V4.H8, V5.H8], (R6)

	// R5 holds the symbol. A decoder subtracts the number of ends above its query from SymbolCount.
	MVN     R4, R5
	TBNZ    $63, R4, learn
	VDUP    R4, V20.H8
	VSUB    V4.H8, V20.H8, V4.H8
	VSUB    V5.H8, V20.H8, V5.H8
	VUSHR   $15, V4.H8, V4.H8
	VUSRA   $15, V5.H8, V4.H8
	VUADDLV V4.H8, V4
	VMOV    V4.S[0], R5
	CMP     $0, R5
	CINC    EQ, R5, R5
	MOVD    $const_SymbolCount, R7
	SUB     R5, R7, R5

learn:
	ADD   R5<<1, R6, R6
	MOVHU (R6), R7
	MOVHU 32(R6), R8
	MOVD  R5, symbol+56(FP)
	MOVD  R8, end+64(FP)
	MOVD  R7, frequency+72(FP)

	// V6 and V7 hold the steps.
	MOVD $·indicators(SB), R6
	ADD  R5<<5, R6, R6
	VLD1 (R6), [V6.H8, V7.H8]
	MOVD learningRate+32(FP), R7
	MOVD dither+40(FP), R8
	VDUP R7, V20.H8
	VDUP R8, V21.H8
	VSUB V0.H8, V6.H8, V6.H8
	VSUB V1.H8, V7.H8, V7.H8
	SQRDMULH_8H(20, 6, 6)
	SQRDMULH_8H(20, 7, 7)
	VADD V21.H8, V6.H8, V6.H8
	VADD V21.H8, V7.H8, V7.H8
	SSHR_6_8H(6, 6)
	SSHR_6_8H(7, 7)
	ADD_STEPS(R0)
	ADD_STEPS(R1)
	ADD_STEPS(R2)
	ADD_STEPS(R3)
	RET

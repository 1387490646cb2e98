#include "go_asm.h"
#include "textflag.h"

DATA exponentBias<>+0(SB)/4, $0x3f800000
GLOBL exponentBias<>(SB), RODATA|NOPTR, $4

// This is frequencyScale as a float32.
DATA scale<>+0(SB)/4, $(32743.0)
GLOBL scale<>(SB), RODATA|NOPTR, $4

// This shuffle selects the last word of each half.
DATA lastWord<>+0(SB)/4, $0x0f0e0f0e
GLOBL lastWord<>(SB), RODATA|NOPTR, $4

#define ADD_STEP(register) \
	VPADDW  (register), Y4, Y0; \
	VMOVDQU Y0, (register)

// func codeSymbol(c *RangeCoder, learningRate, symbol int, r0, r1, r2, r3 *Row) int
TEXT ·codeSymbol(SB), NOSPLIT, $0-64
	CMPB ·hasAVX2(SB), $0
	JNE  predict
	JMP  ·codeSymbolPortably(SB)

predict:
	MOVQ c+0(FP), DI
	MOVQ r0+24(FP), R8
	MOVQ r1+32(FP), R9
	MOVQ r2+40(FP), R10
	MOVQ r3+48(FP), R11

	// SI holds the unit, and R12 the coder's value.
	MOVQ RangeCoder_width(DI), SI
	SHRQ $const_frequencyBits, SI
	MOVQ RangeCoder_value(DI), R12

	// Y0 holds the logits.
	VMOVDQU (R8), Y0
	VMOVDQU (R9), Y1
	VPADDW  (R10), Y0, Y0
	VPADDW  (R11), Y1, Y1
	VPADDW  Y1, Y0, Y0

	// Y1 and Y2 hold the odds.
	VPXOR        Y6, Y6, Y6
	VPBROADCASTD exponentBias<>(SB), Y7
	VPUNPCKLWD   Y0, Y6, Y1
	VPUNPCKHWD   Y0, Y6, Y2
	VPSRAD       $2, Y1, Y1
	VPSRAD       $2, Y2, Y2
	VPADDD       Y7, Y1, Y1
	VPADDD       Y7, Y2, Y2

	// Each element of Y3 holds their sum.
	VADDPS     Y2, Y1, Y3
	VPERM2F128 $1, Y3, Y3, Y4
	VADDPS     Y4, Y3, Y3
	VPERMILPS  $0x4e, Y3, Y4
	VADDPS     Y4, Y3, Y3
	VPERMILPS  $0xb1, Y3, Y4
	VADDPS     Y4, Y3, Y3

	// Y1 holds the shares, and Y2 the frequencies.
	VBROADCASTSS scale<>(SB), Y7
	VDIVPS       Y3, Y7, Y3
	VMULPS       Y3, Y1, Y1
	VMULPS       Y3, Y2, Y2
	VCVTPS2DQ    Y1, Y1
	VCVTPS2DQ    Y2, Y2
	VPACKSSDW    Y2, Y1, Y1
	VPCMPEQW     Y6, Y6, Y6
	VPSUBW       Y6, Y1, Y2
	VMOVDQU      Y2, RangeCoder_frequencies(DI)

	// Y2 holds the cumulative frequencies.
	VPBROADCASTD lastWord<>(SB), Y7
	VPSLLDQ      $2, Y2, Y3
	VPADDW       Y3, Y2, Y2
	VPSLLDQ      $4, Y2, Y3
	VPADDW       Y3, Y2, Y2
	VPSLLDQ      $8, Y2, Y3
	VPADDW       Y3, Y2, Y2
	VPSHUFB      Y7, Y2, Y3
	VPERM2I128   $0x08, Y3, Y3, Y3
	VPADDW       Y3, Y2, Y2
	VMOVDQU      Y2, RangeCoder_ends(DI)

	// CX holds the symbol.
	MOVQ         symbol+16(FP), CX
	ANDL         $15, CX
	CMPB         RangeCoder_isDecoder(DI), $0
	JEQ          learn
	MOVQ         R12, AX
	XORL         DX, DX
	DIVQ         SI
	MOVL         $0x7fff, DX
	CMPQ         AX, DX
	CMOVQHI      DX, AX
	VMOVD        AX, X3
	VPBROADCASTW X3, Y3
	VPCMPGTW     Y3, Y2, Y3
	VPMOVMSKB    Y3, CX
	ORL          $0x40000000, CX
	TZCNTL       CX, CX
	SHRL         $1, CX

learn:
	// Y5 holds the learning rate, Y6 the dither, and Y4 the steps.
	VMOVQ        learningRate+8(FP), X5
	VPBROADCASTW X5, Y5
	MOVQ         $const_ditherMultiplier, AX
	IMULQ        SI, AX
	SHRQ         $(64-const_ditherBits), AX
	VMOVD        AX, X6
	VPBROADCASTW X6, Y6
	LEAQ         ·indicators(SB), AX
	LEAQ         (CX*4), BX
	VMOVDQU      (AX)(BX*8), Y4
	VPSUBW       Y1, Y4, Y4
	VPMULHRSW    Y5, Y4, Y4
	VPADDW       Y6, Y4, Y4
	VPSRAW       $const_ditherBits, Y4, Y4
	ADD_STEP(R8)
	ADD_STEP(R9)
	ADD_STEP(R10)
	ADD_STEP(R11)
	VZEROUPPER

	// AX holds the start of the symbol's range, BX its width, and DX the encoder's carry.
	MOVWLZX RangeCoder_ends(DI)(CX*2), AX
	MOVWLZX RangeCoder_frequencies(DI)(CX*2), BX
	SUBL    BX, AX
	IMULQ   SI, AX
	IMULQ   SI, BX
	MOVQ    BX, RangeCoder_width(DI)
	XORL    DX, DX
	CMPB    RangeCoder_isDecoder(DI), $0
	JEQ     encode
	SUBQ    AX, R12
	MOVQ    BX, AX
	SHRQ    $32, AX
	JNE     store
	CMPQ    (RangeCoder_data+8)(DI), $4
	JLE     finish

	// These are setWidth and shiftValue, for an input that does not end yet.
	SHLQ   $32, BX
	MOVQ   BX, RangeCoder_width(DI)
	MOVQ   RangeCoder_data(DI), AX
	MOVL   (AX), AX
	BSWAPL AX
	SHLQ   $32, R12
	ORQ    AX, R12
	ADDQ   $4, RangeCoder_data(DI)
	SUBQ   $4, (RangeCoder_data+8)(DI)
	SUBQ   $4, (RangeCoder_data+16)(DI)

store:
	MOVQ R12, RangeCoder_value(DI)
	MOVQ CX, ret+56(FP)
	RET

encode:
	ADDQ  AX, R12
	SETCS DX

finish:
	MOVQ  R12, RangeCoder_value(DI)
	SHRQ  $32, BX
	JEQ   rare
	TESTL DX, DX
	JEQ   store

rare:
	MOVQ DX, learningRate+8(FP)
	MOVQ CX, symbol+16(FP)
	JMP  ·finishSymbol(SB)

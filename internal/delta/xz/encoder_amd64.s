#include "go_asm.h"
#include "textflag.h"
#include "model_amd64.h"

#define LOW R10
#define DIGIT_COUNT R11
// BITS holds the remaining bits of a symbol, from the highest down.
#define BITS R15

#define NORMALIZE \
	CMPL    WIDTH, $const_minRange;           \
	JCC     8(PC);                            \
	MOVQ    LOW, AX;                          \
	SHRQ    $24, AX;                          \
	MOVWLZX DIGIT_COUNT, DX;                  \
	MOVW    AX, Encoder_digits(CODER)(DX*2);  \
	INCQ    DIGIT_COUNT;                      \
	SHLL    $8, LOW;                          \
	SHLL    $8, WIDTH

#define ENCODE_ZERO(address) \
	SPLIT(address);         \
	MOVL DX, WIDTH;         \
	MOVL $ZERO_TARGET, DX;  \
	ADAPT(address);         \
	NORMALIZE

#define ENCODE_ONE(address) \
	SPLIT(address);        \
	SUBL DX, WIDTH;        \
	ADDQ DX, LOW;          \
	MOVL $ONE_TARGET, DX;  \
	ADAPT(address);        \
	NORMALIZE

// ENCODE_BIT encodes the next of BITS, and appends it to BX.
#define ENCODE_BIT(address) \
	SPLIT(address);                     \
	SUBL    DX, WIDTH;                  \
	ADDL    BITS, BITS;                 \
	CMOVLCC DX, WIDTH;                  \
	SBBL    AX, AX;                     \
	ANDL    AX, DX;                     \
	ADDQ    DX, LOW;                    \
	MOVL    AX, DX;                     \
	ANDL    $(ONE_TARGET-ZERO_TARGET), DX; \
	ADDL    $ZERO_TARGET, DX;           \
	ADAPT(address);                     \
	ADDL    BX, BX;                     \
	SUBL    AX, BX;                     \
	NORMALIZE

// ENCODE_TREE encodes BITS with TREE, which has size nodes.
#define ENCODE_TREE(label, size) \
	MOVL $1, BX;               \
label:                         \
	ENCODE_BIT((TREE)(BX*2));  \
	CMPL BX, size;             \
	JCS  label

// REVERSE_FOOTER sets BITS to the lowest 5 bits of the distance minus 1, from the lowest up.
#define REVERSE_FOOTER \
	ANDL    $31, PLAIN;               \
	LEAQ    ·reversedFooters(SB), AX; \
	MOVBLZX (AX)(PLAIN*1), BITS;      \
	SHLL    $24, BITS

// func encodeToken(e *Encoder, kind Kind, length uint16, distance uint32)
TEXT ·encodeToken(SB), NOSPLIT, $0-16
	MOVQ e+0(FP), CODER
	MOVQ Encoder_position(CODER), POSITION
	MOVL Encoder_width(CODER), WIDTH
	MOVQ Encoder_low(CODER), LOW
	MOVQ Encoder_digitCount(CODER), DIGIT_COUNT
	MOVL (model_history+History_State)(CODER), STATE
	ANDL $15, STATE
	SELECT_STATE_NODE
	CMPB kind+8(FP), $const_KindLiteral
	JNE  match

	ENCODE_ZERO(probabilities_isMatch(CODER)(BX*2))
	MOVQ    Encoder_plain(CODER), PLAIN
	SELECT_LITERAL_TREE
	MOVBLZX (PLAIN)(POSITION*1), BITS
	SHLL    $24, BITS
	CMPL    STATE, $const_firstMatchState
	JCC     matchedLiteral
	ENCODE_TREE(literal, $0x100)
	JMP     finish

matchedLiteral:
	// PLAIN holds the byte at the last distance, and STATE the matchMask.
	MOVL    DISTANCE(0), AX
	SUBQ    AX, POSITION
	MOVBLZX (PLAIN)(POSITION*1), PLAIN
	MOVL    $0x100, STATE
	MOVL    $1, BX

matchedBit:
	ADDL PLAIN, PLAIN
	MOVL PLAIN, CX
	ANDL STATE, CX
	ADDL STATE, CX
	ADDL BX, CX
	MOVL BITS, AX
	SARL $31, AX
	XORL PLAIN, AX
	NOTL AX
	ANDL AX, STATE
	ENCODE_BIT((TREE)(CX*2))
	CMPL BX, $0x100
	JCS  matchedBit
	JMP  finish

match:
	ENCODE_ONE(probabilities_isMatch(CODER)(BX*2))
	CMPB kind+8(FP), $const_KindMatch
	JNE  repeat
	ENCODE_ZERO(probabilities_isRep(CODER)(STATE*2))
	LEAQ probabilities_matchLength(CODER), PLAIN
	JMP  length

repeat:
	ENCODE_ONE(probabilities_isRep(CODER)(STATE*2))
	LEAQ probabilities_repeatLength(CODER), PLAIN
	CMPB kind+8(FP), $const_KindRepeat
	JHI  olderRepeat
	ENCODE_ZERO(probabilities_isRepG0(CODER)(STATE*2))
	CMPB kind+8(FP), $const_KindShortRepeat
	JEQ  shortRepeat
	ENCODE_ONE(probabilities_isRep0Long(CODER)(BX*2))
	JMP  length

shortRepeat:
	ENCODE_ZERO(probabilities_isRep0Long(CODER)(BX*2))
	JMP finish

olderRepeat:
	ENCODE_ONE(probabilities_isRepG0(CODER)(STATE*2))
	CMPB kind+8(FP), $(const_KindRepeat+1)
	JHI  oldestRepeat
	ENCODE_ZERO(probabilities_isRepG1(CODER)(STATE*2))
	JMP  length

oldestRepeat:
	ENCODE_ONE(probabilities_isRepG1(CODER)(STATE*2))
	MOVBLZX kind+8(FP), BITS
	SUBL    $const_KindRepeat, BITS
	SHLL    $31, BITS
	ENCODE_BIT(probabilities_isRepG2(CODER)(STATE*2))

length:
	// PLAIN points to the lengthModel, and CX holds the size of the tree.
	MOVWLZX length+10(FP), BITS
	SUBL    $const_MinMatchLength, BITS
	LOAD_POSITION_STATE(BX)
	SHLL    $4, BX
	MOVL    $8, CX
	CMPL    BITS, $8
	JCC     middleLength
	ENCODE_ZERO(lengthModel_isMiddle(PLAIN))
	LEAQ    lengthModel_low(PLAIN)(BX*1), TREE
	SHLL    $29, BITS
	JMP     lengthTree

middleLength:
	ENCODE_ONE(lengthModel_isMiddle(PLAIN))
	CMPL BITS, $16
	JCC  highLength
	ENCODE_ZERO(lengthModel_isHigh(PLAIN))
	LEAQ lengthModel_middle(PLAIN)(BX*1), TREE
	SHLL $29, BITS
	JMP  lengthTree

highLength:
	ENCODE_ONE(lengthModel_isHigh(PLAIN))
	LEAQ lengthModel_high(PLAIN), TREE
	SUBL $16, BITS
	SHLL $24, BITS
	MOVL $0x100, CX

lengthTree:
	ENCODE_TREE(lengthBit, CX)
	CMPB kind+8(FP), $const_KindMatch
	JNE  finish

	// PLAIN holds the distance minus 1, and CX the number of its footer's bits.
	MOVWLZX length+10(FP), AX
	SUBL    $const_MinMatchLength, AX
	SELECT_SLOT_TREE
	MOVL    distance+12(FP), PLAIN
	DECL    PLAIN
	MOVL    PLAIN, CX
	ORL     $2, CX
	BSRL    CX, CX
	DECL    CX
	MOVL    PLAIN, BITS
	SHRL    CX, BITS
	LEAL    (BITS)(CX*2), BITS
	SHLL    $26, BITS
	ENCODE_TREE(slotBit, $64)
	SUBL    $64, BX
	CMPL    BX, $const_firstDirectSlot
	JCC     direct
	CMPL    BX, $const_firstFooterSlot
	JCS     finish
	SHLL    $6, BX
	LEAQ    probabilities_footers(CODER)(BX*1), TREE
	MOVL    $1, STATE
	SHLL    CX, STATE
	REVERSE_FOOTER
	ENCODE_TREE(footerBit, STATE)
	JMP     finish

direct:
	MOVL PLAIN, BITS
	RORL CX, BITS
	SUBL $const_alignBits, CX

directBit:
	SHRL $1, WIDTH
	ADDL BITS, BITS
	SBBL AX, AX
	ANDL WIDTH, AX
	ADDQ AX, LOW
	NORMALIZE
	DECL CX
	JNE  directBit
	LEAQ probabilities_align(CODER), TREE
	REVERSE_FOOTER
	ENCODE_TREE(alignBit, $(1<<const_alignBits))

finish:
	MOVL WIDTH, Encoder_width(CODER)
	MOVQ LOW, Encoder_low(CODER)
	MOVQ DIGIT_COUNT, Encoder_digitCount(CODER)
	RET

#include "go_asm.h"
#include "textflag.h"
#include "model_amd64.h"

#define CODE R10
#define INPUT_OFFSET R11

// The local variables.
#define LENGTH 0(SP)
#define KIND 8(SP)
#define COST 16(SP)
#define LIMIT 24(SP)
#define BASE 32(SP)

#define NORMALIZE \
	CMPL    WIDTH, $const_minRange;          \
	JCC     6(PC);                           \
	SHLL    $8, WIDTH;                       \
	SHLL    $8, CODE;                        \
	MOVWLZX INPUT_OFFSET, AX;                \
	MOVB    Decoder_input(CODER)(AX*1), CODE; \
	INCQ    INPUT_OFFSET

// DECODE_FLAG continues after a zero, and otherwise jumps to label, where FINISH_ONE must follow.
#define DECODE_FLAG(address, label) \
	SPLIT(address);        \
	CMPL CODE, DX;         \
	JCC  label;            \
	MOVL DX, WIDTH;        \
	MOVL $ZERO_TARGET, DX; \
	ADAPT(address);        \
	NORMALIZE

#define FINISH_ONE(address) \
	SUBL DX, WIDTH;       \
	SUBL DX, CODE;        \
	MOVL $ONE_TARGET, DX; \
	ADAPT(address);       \
	NORMALIZE

// SELECT_SIDE narrows the range after SPLIT, and sets the carry flag for a zero.
#define SELECT_SIDE \
	SUBL    DX, WIDTH; \
	MOVL    CODE, AX;  \
	SUBL    DX, AX;    \
	CMOVLCS DX, WIDTH; \
	CMOVLCC AX, CODE

// APPEND_BIT adapts the probability at address to the bit of SELECT_SIDE, and appends it to BX. AX is the bit minus 1.
#define APPEND_BIT(address) \
	SBBL AX, AX;                        \
	MOVL AX, DX;                        \
	ANDL $(ZERO_TARGET-ONE_TARGET), DX; \
	ADDL $ONE_TARGET, DX;               \
	ADAPT(address);                     \
	LEAL 1(AX)(BX*2), BX

// DECODE_TREE sets BX to size plus the symbol of TREE. It loads both children of a node before its bit is known. Those
// of a leaf are unused, and lie within the decoder.
#define DECODE_TREE(label, size) \
	MOVL    $1, BX;             \
	MOVWLSX 2(TREE), NODE;      \
label:                          \
	MOVWLSX (TREE)(BX*4), CX;   \
	MOVWLSX 2(TREE)(BX*4), R15; \
	SPLIT_NODE;                 \
	SELECT_SIDE;                \
	CMOVLCC R15, CX;            \
	APPEND_BIT((TREE)(BX*2));   \
	MOVL    CX, NODE;           \
	NORMALIZE;                  \
	CMPL    BX, size;           \
	JCS     label

// MEASURE_COST sets AX like measureCost.
#define MEASURE_COST \
	BSRL WIDTH, CX;                  \
	LEAQ -1(INPUT_OFFSET*8), AX;     \
	SUBQ CX, AX;                     \
	SHLQ $2, AX;                     \
	SUBL $2, CX;                     \
	MOVL WIDTH, DX;                  \
	SHRL CX, DX;                     \
	ANDL $3, DX;                     \
	SUBQ DX, AX

#define UPDATE_STATE(kind) \
	LEAQ    ·nextStates(SB), AX; \
	MOVBLZX (16*kind)(AX)(STATE*1), STATE

// func decodeTokens(d *Decoder, plain []byte, position int, tokens []Token) (end, tokenCount int)
TEXT ·decodeTokens(SB), NOSPLIT, $40-80
	MOVQ d+0(FP), CODER
	MOVQ plain_base+8(FP), PLAIN
	MOVQ position+32(FP), POSITION
	MOVL Decoder_width(CODER), WIDTH
	MOVL Decoder_code(CODER), CODE
	MOVQ Decoder_inputOffset(CODER), INPUT_OFFSET
	MOVL (model_history+History_State)(CODER), STATE
	MOVQ $0, tokenCount+72(FP)
	MEASURE_COST
	MOVQ AX, COST

nextToken:
	CMPQ POSITION, plain_len+16(FP)
	JGE  finish
	SELECT_STATE_NODE
	DECODE_FLAG(probabilities_isMatch(CODER)(BX*2), match)
	SELECT_LITERAL_TREE
	CMPL STATE, $const_firstMatchState
	JCC  matchedLiteral
	DECODE_TREE(literalBit, $0x100)

storeLiteral:
	MOVB BX, (PLAIN)(POSITION*1)
	INCQ POSITION
	UPDATE_STATE(const_KindLiteral)
	MOVQ $(1<<(8*Token_Length)), BX

storeToken:
	// BX holds the token without its cost.
	MOVQ    tokenCount+72(FP), R15
	CMPQ    R15, tokens_len+48(FP)
	JGE     nextToken
	MEASURE_COST
	MOVQ    AX, DX
	SUBQ    COST, DX
	MOVQ    AX, COST
	MOVL    $0xff, AX
	CMPQ    DX, AX
	CMOVQGT AX, DX
	SHLQ    $(8*Token_Cost), DX
	ORQ     DX, BX
	MOVQ    tokens_base+40(FP), AX
	MOVQ    BX, (AX)(R15*8)
	INCQ    tokenCount+72(FP)
	JMP     nextToken

matchedLiteral:
	// R15 holds the byte at the last distance, and PLAIN the matchMask.
	MOVL    DISTANCE(0), AX
	SUBQ    AX, PLAIN
	MOVBLZX (PLAIN)(POSITION*1), R15
	MOVL    $0x100, PLAIN
	MOVL    $1, BX

matchedBit:
	ADDL R15, R15
	MOVL R15, CX
	ANDL PLAIN, CX
	ADDL PLAIN, CX
	ADDL BX, CX
	SPLIT((TREE)(CX*2))
	SELECT_SIDE
	APPEND_BIT((TREE)(CX*2))
	XORL R15, AX
	ANDL AX, PLAIN
	NORMALIZE
	CMPL BX, $0x100
	JCS  matchedBit
	MOVQ plain_base+8(FP), PLAIN
	JMP  storeLiteral

match:
	FINISH_ONE(probabilities_isMatch(CODER)(BX*2))
	DECODE_FLAG(probabilities_isRep(CODER)(STATE*2), repeat)
	MOVQ $const_KindMatch, KIND
	UPDATE_STATE(const_KindMatch)
	LEAQ probabilities_matchLength(CODER), TREE
	JMP  length

repeat:
	FINISH_ONE(probabilities_isRep(CODER)(STATE*2))
	DECODE_FLAG(probabilities_isRepG0(CODER)(STATE*2), olderRepeat)
	DECODE_FLAG(probabilities_isRep0Long(CODER)(BX*2), longRepeat)
	MOVQ $const_KindShortRepeat, KIND
	UPDATE_STATE(const_KindShortRepeat)
	MOVQ $1, LENGTH
	JMP  copy

longRepeat:
	FINISH_ONE(probabilities_isRep0Long(CODER)(BX*2))
	MOVQ $const_KindRepeat, KIND
	JMP  repeatLength

olderRepeat:
	// CX holds the selected distance.
	FINISH_ONE(probabilities_isRepG0(CODER)(STATE*2))
	DECODE_FLAG(probabilities_isRepG1(CODER)(STATE*2), thirdRepeat)
	MOVQ $(const_KindRepeat+1), KIND
	MOVL DISTANCE(1), CX
	JMP  moveFirstDistance

thirdRepeat:
	FINISH_ONE(probabilities_isRepG1(CODER)(STATE*2))
	DECODE_FLAG(probabilities_isRepG2(CODER)(STATE*2), fourthRepeat)
	MOVQ $(const_KindRepeat+2), KIND
	MOVL DISTANCE(2), CX
	JMP  moveSecondDistance

fourthRepeat:
	FINISH_ONE(probabilities_isRepG2(CODER)(STATE*2))
	MOVQ $(const_KindRepeat+3), KIND
	MOVL DISTANCE(3), CX
	MOVL DISTANCE(2), AX
	MOVL AX, DISTANCE(3)

moveSecondDistance:
	MOVL DISTANCE(1), AX
	MOVL AX, DISTANCE(2)

moveFirstDistance:
	MOVL DISTANCE(0), AX
	MOVL AX, DISTANCE(1)
	MOVL CX, DISTANCE(0)

repeatLength:
	UPDATE_STATE(const_KindRepeat)
	LEAQ probabilities_repeatLength(CODER), TREE

length:
	// TREE points to the lengthModel. LENGTH starts as the difference between the length and the leaf's index.
	LOAD_POSITION_STATE(BX)
	SHLL $4, BX
	MOVQ $8, LIMIT
	DECODE_FLAG(lengthModel_isMiddle(TREE), middleLength)
	LEAQ lengthModel_low(TREE)(BX*1), TREE
	MOVQ $(const_MinMatchLength-8), LENGTH
	JMP  lengthTree

middleLength:
	FINISH_ONE(lengthModel_isMiddle(TREE))
	DECODE_FLAG(lengthModel_isHigh(TREE), highLength)
	LEAQ lengthModel_middle(TREE)(BX*1), TREE
	MOVQ $const_MinMatchLength, LENGTH
	JMP  lengthTree

highLength:
	FINISH_ONE(lengthModel_isHigh(TREE))
	LEAQ lengthModel_high(TREE), TREE
	MOVQ $(const_MinMatchLength+16-0x100), LENGTH
	MOVQ $0x100, LIMIT

lengthTree:
	DECODE_TREE(lengthBit, LIMIT)
	ADDQ BX, LENGTH
	CMPQ KIND, $const_KindMatch
	JNE  copy

	MOVQ LENGTH, AX
	SUBL $const_MinMatchLength, AX
	SELECT_SLOT_TREE
	DECODE_TREE(slotBit, $64)
	SUBL $64, BX
	CMPL BX, $const_firstFooterSlot
	JCS  pushDistance

	// CX holds the number of the footer's bits, and R15 the slot's leading two.
	MOVL BX, CX
	SHRL $1, CX
	DECL CX
	MOVL BX, R15
	ANDL $1, R15
	ORL  $2, R15
	CMPL BX, $const_firstDirectSlot
	JCC  direct
	SHLL $6, BX
	LEAQ probabilities_footers(CODER)(BX*1), TREE
	JMP  footer

direct:
	SUBL $const_alignBits, CX

directBit:
	SHRL    $1, WIDTH
	MOVL    CODE, AX
	SUBL    WIDTH, AX
	CMOVLPL AX, CODE
	SARL    $31, AX
	LEAL    1(AX)(R15*2), R15
	NORMALIZE
	DECL    CX
	JNE     directBit
	LEAQ    probabilities_align(CODER), TREE
	MOVL    $const_alignBits, CX

footer:
	SHLL    CX, R15
	MOVQ    R15, BASE
	MOVL    $1, AX
	SHLL    CX, AX
	MOVQ    AX, LIMIT
	DECODE_TREE(footerBit, LIMIT)
	BSRL    BX, CX
	RORL    CX, BX
	SHRL    $(32-5), BX
	LEAQ    ·reversedFooters(SB), AX
	MOVBLZX (AX)(BX*1), BX
	SHRL    $(8-5), BX
	ADDL    BASE, BX

pushDistance:
	// BX holds the distance minus 1.
	INCL BX
	MOVL DISTANCE(2), AX
	MOVL AX, DISTANCE(3)
	MOVL DISTANCE(1), AX
	MOVL AX, DISTANCE(2)
	MOVL DISTANCE(0), AX
	MOVL AX, DISTANCE(1)
	MOVL BX, DISTANCE(0)

copy:
	// BX holds the distance, CX the length, R15 the room after the match, TREE the destination and NODE the source.
	MOVL DISTANCE(0), BX
	LEAL -1(BX), AX
	CMPQ AX, POSITION
	JCC  finish
	MOVQ LENGTH, CX
	MOVQ plain_len+16(FP), R15
	SUBQ POSITION, R15
	SUBQ CX, R15
	JLT  finish
	LEAQ (PLAIN)(POSITION*1), TREE
	MOVQ TREE, NODE
	SUBQ BX, NODE
	ADDQ CX, POSITION
	XORL AX, AX
	CMPQ R15, $16
	JLT  copyByte
	CMPQ BX, $16
	JLT  copyByte

copyVector:
	MOVOU (NODE)(AX*1), X0
	MOVOU X0, (TREE)(AX*1)
	ADDQ  $16, AX
	CMPQ  AX, CX
	JLT   copyVector

packMatch:
	SHLQ $(8*Token_Length), CX
	MOVQ KIND, AX
	SHLQ $(8*Token_Kind), AX
	ORQ  CX, BX
	ORQ  AX, BX
	JMP  storeToken

copyByte:
	MOVBLZX (NODE)(AX*1), DX
	MOVB    DX, (TREE)(AX*1)
	INCQ    AX
	CMPQ    AX, CX
	JLT     copyByte
	JMP     packMatch

finish:
	MOVL WIDTH, Decoder_width(CODER)
	MOVL CODE, Decoder_code(CODER)
	MOVQ INPUT_OFFSET, Decoder_inputOffset(CODER)
	MOVL STATE, (model_history+History_State)(CODER)
	MOVQ POSITION, end+64(FP)
	RET

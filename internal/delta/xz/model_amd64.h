// These registers and macros are common to the encoder and the decoder, both of which start with a model.
#define CODER DI
#define PLAIN SI
#define POSITION R8
#define WIDTH R9
#define STATE R12
#define TREE R13
#define NODE R14

#define DISTANCE(index) (model_history+History_Distances+4*index)(CODER)

// The values toward which a probability moves after each bit.
#define ZERO_TARGET (const_probabilityHalf)
#define ONE_TARGET (31-const_probabilityHalf)

// SPLIT loads the probability at address into NODE, and sets DX to the width of a zero.
#define SPLIT(address) \
	MOVWLSX address, NODE; \
	SPLIT_NODE

#define SPLIT_NODE \
	LEAL  const_probabilityHalf(NODE), AX; \
	MOVL  WIDTH, DX;                       \
	SHRL  $const_probabilityBits, DX;      \
	IMULL AX, DX

// ADAPT stores NODE at address, after moving it toward the target in DX.
#define ADAPT(address) \
	SUBL NODE, DX; \
	SARL $5, DX;   \
	ADDL NODE, DX; \
	MOVW DX, address

// LOAD_POSITION_STATE sets register to the lowest bits of the position.
#define LOAD_POSITION_STATE(register) \
	MOVL POSITION, register;                  \
	ANDL model_positionMask(CODER), register; \
	ANDL $15, register

// SELECT_STATE_NODE sets BX to the index of the state and the position state in isMatch or isRep0Long.
#define SELECT_STATE_NODE \
	LOAD_POSITION_STATE(BX); \
	MOVL STATE, AX;          \
	SHLL $4, AX;             \
	ADDL AX, BX

// SELECT_LITERAL_TREE sets TREE like selectLiteralTree.
#define SELECT_LITERAL_TREE \
	MOVL    POSITION, AX;                         \
	ANDL    model_literalPositionMask(CODER), AX; \
	SHLL    $8, AX;                               \
	TESTQ   POSITION, POSITION;                   \
	JEQ     2(PC);                                \
	MOVB    -1(PLAIN)(POSITION*1), AX;            \
	MOVBLZX model_literalContextBits(CODER), CX;  \
	SHLL    CX, AX;                               \
	ANDL    $0xf00, AX;                           \
	LEAQ    probabilities_literals(CODER)(AX*8), TREE

// SELECT_SLOT_TREE sets TREE for the length minus MinMatchLength in AX.
#define SELECT_SLOT_TREE \
	MOVL    $3, DX; \
	CMPL    AX, DX; \
	CMOVLHI DX, AX; \
	SHLL    $7, AX; \
	LEAQ    probabilities_slots(CODER)(AX*1), TREE

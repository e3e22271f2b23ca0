// Package sqlstate names the SQLSTATEs that cleave raises or reacts to, and builds errors that carry them.
package sqlstate

import (
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// Codes that clients see.
const (
	Retry          = "40001" // nothing was applied; run the transaction again
	Deadlock       = "40P01"
	OutcomeUnknown = "08007" // the commit may or may not have happened
	Unsupported    = "0A000"
	TooLarge       = "54000"
	Canceled       = "57014"
	SessionLost    = "57P02" // with what a store held of the session
	NotInState     = "55000"

	Warning           = "01000"
	ConnectionFailure = "08006"
	ProtocolViolation = "08P01"
)

// Codes that mean just what they do in PostgreSQL.
const (
	NumericOutOfRange       = "22003"
	SequenceExhausted       = "2200H"
	InvalidByteSequence     = "22021"
	UntranslatableCharacter = "22P05"
	RestrictViolation       = "23001"
	ForeignKeyViolation     = "23503"
	NotNullViolation        = "23502"
	UniqueViolation         = "23505"
	CheckViolation          = "23514"
	ActiveTransaction       = "25001"
	NoActiveTransaction     = "25P01"
	FailedTransaction       = "25P02"
	IdleTransactionTimeout  = "25P03"
	TransactionTimeout      = "25P04"
	UndefinedStatement      = "26000"
	InvalidAuthorization    = "28000"
	InvalidPassword         = "28P01"
	UndefinedCursor         = "34000"
	UndefinedSavepoint      = "3B001"
	UndefinedDatabase       = "3D000"
	InsufficientPrivilege   = "42501"
	InvalidParameterValue   = "22023"
	UndefinedFile           = "58P01"
	SyntaxError             = "42601"
	UndefinedObject         = "42704"
	WrongObjectType         = "42809"
	UndefinedTable          = "42P01"
	UndefinedColumn         = "42703"
	DatatypeMismatch        = "42804"
	UndefinedFunction       = "42883"
	UndefinedParameter      = "42P02"
	DuplicateCursor         = "42P03"
	DuplicateStatement      = "42P05"
	DiskFull                = "53100"
	OutOfMemory             = "53200"
	TooManyConnections      = "53300"
	TooComplex              = "54001"
	ObjectInUse             = "55006"
	LockNotAvailable        = "55P03"
	AdminShutdown           = "57P01"
	CannotConnectNow        = "57P03"
	IdleSessionTimeout      = "57P05"
	AssertFailure           = "P0004"
)

// Codes that pass only between stores and cleave's processes. One that a single package handles is named there.
const (
	StaleEpoch  = "CL001" // the store does not own the group at the caller's epoch; nothing was applied
	Wrote       = "CL009" // a statement that was sent as a read has written; nothing was applied
	KeyNote     = "CL002" // a foreign-key stand-in's note to the router
	TriggerNote = "CL050" // a trigger's stand-in tells the router of an event
	RowNote     = "CL052" // cleave.note_row tells it that a row has been stored
	Outplanned  = "CL040" // a note that the schema may be later than a statement's plan
	LateImport  = "CL041" // an index that is being built may lack rows of the snapshot that has just been imported
)

// Errorf returns an error that a router sends to its client as it stands.
func Errorf(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: fmt.Sprintf(format, args...)}
}

// Of returns err's SQLSTATE, or "" if it has none.
func Of(err error) string {
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgErr.Code
	}
	return ""
}

// IsRefusal says whether err is PostgreSQL's objection to a statement itself, which trying again will not lift.
func IsRefusal(err error) bool {
	code := Of(err)
	if code == "" || code == OutOfMemory { // of shared memory: the statement needs too many locks
		return code != ""
	}
	switch code[:2] {
	case "08", "25", "40", "53", "55", "57", "CL", "XX":
		return false
	}
	return true
}

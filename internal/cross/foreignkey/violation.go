package foreignkey

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

func errKeyChanged() error {
	return sqlstate.Errorf(sqlstate.Retry, "a foreign key changed during the transaction")
}

// ownObject matches the name of a stand-in's function or lock table.
var ownObject = regexp.MustCompile(`\bcleave\.key_\d+_`)

// ExplainDropped replaces the error of a check whose stand-in a schema change has dropped under it.
func ExplainDropped(err error) error {
	e, _ := errors.AsType[*pgconn.PgError](err)
	if e != nil && (e.Code == sqlstate.UndefinedTable || e.Code == sqlstate.UndefinedFunction) && ownObject.MatchString(e.Message) {
		return errKeyChanged()
	}
	return err
}

// description is how PostgreSQL would name a row's key to the session's user.
type description struct {
	schema, table, constraint string
	key                       string // "Key (a)=(1)", or just "Key" for a user who may not read it
	serverVersion             int
}

func (e *Enforcer) describe(ctx context.Context, key *catalog.ForeignKey, side, token, relation string) (description, error) {
	table, columns := key.Child, key.ChildColumns
	if side == "parents" {
		table, columns = key.Parent, key.ParentColumns
	}
	rows, err := e.exec(ctx, table, Read, wire.Text(`SELECT * FROM cleave.describe_key($1, $2, $3, $4, $5, $6)`,
		strconv.Itoa(key.StandInID), side, token, relation, columnTokens(columns), declaredToken(key)))
	if err != nil {
		return description{}, err
	}
	return descriptionOf(rows[0], columns)
}

func columnTokens(columns []*catalog.Column) string {
	var tokens []string
	for _, c := range columns {
		tokens = append(tokens, tokenOf([]string{c.Name}))
	}
	return literal.Array(tokens)
}

func declaredToken(key *catalog.ForeignKey) string {
	return tokenOf([]string{key.Child.Schema, key.Child.Name, key.Name})
}

// descriptionOf takes the row of cleave.describe_key.
func descriptionOf(row [][]byte, columns []*catalog.Column) (d description, err error) {
	var names []string
	for _, c := range columns {
		names = append(names, c.Name)
	}
	d = description{schema: string(row[0]), table: string(row[1]), constraint: string(row[2]), key: "Key"}
	if row[3] != nil {
		d.key = fmt.Sprintf("Key (%s)=(%s)", strings.Join(names, ", "), row[3])
	}
	d.serverVersion, err = strconv.Atoi(string(row[4]))
	return d, err
}

// orphanError is PostgreSQL's error for a child, in the given table or partition, that has no parent.
func (e *Enforcer) orphanError(ctx context.Context, key *catalog.ForeignKey, token, relation string) error {
	d, err := e.describe(ctx, key, "children", token, relation)
	if err != nil {
		return err
	}
	return d.orphan(key, token)
}

func (d description) orphan(key *catalog.ForeignKey, token string) error {
	v := sqlstate.Errorf(sqlstate.ForeignKeyViolation, `insert or update on table "%s" violates foreign key constraint "%s"`, d.table, d.constraint)
	v.Detail = fmt.Sprintf(`%s is not present in table "%s".`, d.key, key.Parent.Name)
	if token == partlyNull {
		v.Detail = "MATCH FULL does not allow mixing of null and nonnull key values."
	}
	return about(v, d.schema, d.table, d.constraint)
}

// referencedError is PostgreSQL's error for a parent, removed from the given table or partition, that has a child.
func (e *Enforcer) referencedError(ctx context.Context, key *catalog.ForeignKey, token, relation string, action catalog.Action) error {
	d, err := e.describe(ctx, key, "parents", token, relation)
	if err != nil {
		return err
	}
	code, what, still := sqlstate.ForeignKeyViolation, "", "still "
	if action == catalog.Restrict && d.serverVersion >= 180000 {
		code, what, still = sqlstate.RestrictViolation, "RESTRICT setting of ", ""
	}
	v := sqlstate.Errorf(code, `update or delete on table "%s" violates %sforeign key constraint "%s" on table "%s"`,
		d.table, what, d.constraint, key.Child.Name)
	v.Detail = fmt.Sprintf(`%s is %sreferenced from table "%s".`, d.key, still, key.Child.Name)
	return about(v, key.Child.Schema, key.Child.Name, d.constraint)
}

func about(v *pgconn.PgError, schema, table, constraint string) error {
	v.SchemaName, v.TableName, v.ConstraintName = schema, table, constraint
	v.File, v.Routine = "ri_triggers.c", "ri_ReportViolation" // some drivers tell errors apart by these
	return v
}

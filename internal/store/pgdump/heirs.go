package pgdump

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// withShape gives an heir's CREATE TABLE the parent that puts its columns in order.
func (m mend) withShape(script string) string {
	if m.Shape == "" {
		return script
	}
	before, after, created := strings.Cut(script, "\nINHERITS ("+m.Parents+")")
	if !created {
		return ""
	}
	return fmt.Sprintf("%s\nINHERITS (%s, %s)%sALTER TABLE %s NO INHERIT %[2]s;\nDROP TABLE %[2]s;\n",
		strings.Replace(before, setPath(m.Path), setPath(m.Path)+m.MakeShape+"\n", 1), m.Shape, m.Parents, after, m.Heir)
}

// withOlderNotNulls replaces the table constraint NOT NULL, which pg_dump writes from 18 on and no earlier server reads.
func (m mend) withOlderNotNulls(script string) string {
	const end = "\n)\nINHERITS "
	for _, column := range m.NotNull {
		for _, name := range []string{column, pgx.Identifier{column}.Sanitize()} {
			line := "\n    NOT NULL " + name
			if without := strings.NewReplacer(line+",\n", "\n", ","+line+end, end, line+end, end).Replace(script); without != script {
				script = without + fmt.Sprintf("ALTER TABLE %s ALTER %s SET NOT NULL;\n", m.Heir, name)
			}
		}
	}
	return script
}

package feed

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/pg/literal"
)

// publication is what one publishes of a group's tables: of those that can be updated, or of the others.
type publication struct {
	Name    string
	Tables  string // as CREATE PUBLICATION lists them
	Actions string
	Options string
	Owner   string // quoted
	// Frozen tables lack the replica identity that the publication needs, so PostgreSQL refuses any delete there, the relay's too.
	Frozen    bool
	Relations []uint32
	Schemas   []string // of which it takes every table; an empty name stands for all
	Family    string   // see cleave.listed_schemas
}

const publicationsSQL = `
	SELECT pubname,
		string_agg(concat('ONLY ', relation,
			(SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')' FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (prattrs)),
			' WHERE (' || pg_get_expr(prqual, prrelid) || ')'), ', ' ORDER BY prrelid),
		concat_ws(',', CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END, CASE WHEN pubdelete THEN 'delete' END,
			CASE WHEN pubtruncate THEN 'truncate' END),
		concat('publish_via_partition_root = ', pubviaroot::text, CASE WHEN to_jsonb(p) ->> 'pubgencols' = 's' THEN ', publish_generated_columns = stored' END),
		pubowner::regrole::text, (pubupdate OR pubdelete) AND cleave.lacks_identity(r) AS frozen, array_agg(prrelid ORDER BY prrelid),
		ARRAY(SELECT coalesce(nspname::text, '') FROM (SELECT publication, schema FROM cleave.listed_schemas UNION SELECT pnpubid, pnnspid FROM pg_publication_namespace
			UNION SELECT publication, 0 FROM cleave.whole_publications) s LEFT JOIN pg_namespace n ON n.oid = schema WHERE publication = p.oid AND (n.oid IS NOT NULL OR schema = 0) ORDER BY 1),
		(SELECT coalesce(min(family), '') FROM cleave.listed_schemas WHERE publication = p.oid)
	FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid JOIN cleave.placements ON relation = prrelid
	WHERE group_id = $1 GROUP BY p.oid, p, frozen ORDER BY pubname, frozen`

// ddl makes the publication under a name. What is in opening must wait for the take-over.
func (p publication) ddl(name string) (making, opening string) {
	name = pgx.Identifier{name}.Sanitize()
	actions := p.Actions
	if p.Frozen {
		actions = strings.Join(regexp.MustCompile(`insert|truncate`).FindAllString(actions, -1), ",")
		opening = fmt.Sprintf(`ALTER PUBLICATION %s SET (publish = %s)`, name, literal.Text(p.Actions))
	}
	return fmt.Sprintf(`CREATE PUBLICATION %s FOR TABLE %s WITH (publish = %s, %s); ALTER PUBLICATION %[1]s OWNER TO %[5]s`,
		name, p.Tables, literal.Text(actions), p.Options, p.Owner), opening
}

var carried = regexp.MustCompile(`_g\d+e\d+$`)

const longestName = 63

// successor names a publication or a slot in the next owner.
func successor(name, suffix string) (string, error) {
	if next := carried.ReplaceAllString(name, "") + suffix; len(next) <= longestName {
		return next, nil
	}
	return "", refusal("the name %s is too long to take the ending %s", name, suffix)
}

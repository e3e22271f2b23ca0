-- The reserved word can name nothing. The others can name a column, which every version reads alike; but the stores know
-- other objects by their quoted names.
WITH words (any_word, reserved) AS (
    SELECT $1::pg_catalog.name[], CASE WHEN 'system_user' = ANY ($1::pg_catalog.name[]) THEN 'system_user' END
)
SELECT pg_catalog.string_agg(what, ', ' ORDER BY what) FROM (
    SELECT pg_catalog.pg_describe_object(catalog::pg_catalog.regclass, id, part) FROM words, LATERAL (
        SELECT 'pg_catalog.pg_class', attrelid, attnum::int FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_class c ON c.oid = attrelid
        WHERE attname = reserved AND relpersistence <> 't' AND relkind NOT IN ('i', 'I')
        UNION ALL SELECT 'pg_catalog.pg_class', oid, 0 FROM pg_catalog.pg_class WHERE relname = ANY (any_word) AND relpersistence <> 't'
        UNION ALL SELECT 'pg_catalog.pg_namespace', oid, 0 FROM pg_catalog.pg_namespace WHERE nspname = ANY (any_word)
        UNION ALL SELECT 'pg_catalog.pg_authid', oid, 0 FROM pg_catalog.pg_roles WHERE rolname = ANY (any_word)
        UNION ALL SELECT 'pg_catalog.pg_type', oid, 0 FROM pg_catalog.pg_type WHERE typname = ANY (any_word) AND typrelid = 0
        UNION ALL SELECT 'pg_catalog.pg_proc', p.oid, 0 FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
        WHERE nspname <> 'cleave' AND nspname !~ '^pg_' AND p.oid >= 16384
            AND (proname = ANY (any_word) OR proargnames::pg_catalog.name[] && any_word OR prosrc ~* ('(?<![\w$''".])' || reserved || '(?![\w$])'))
    ) objects (catalog, id, part) WHERE id >= 16384
) clashes (what)

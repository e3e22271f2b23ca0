package seed

// suppliesSQL lists the functions and relations of PostgreSQL and of extensions, with the privileges that everyone has, and
// the grants of more to ordinary roles. An extension's function has its code too. The superusers that own them differ between servers.
// A built-in function is named without regprocedure, whose look for namesakes takes time with the square of their number.
const suppliesSQL = `
	SELECT o.name, member, common, (SELECT quote_ident(rolname) FROM pg_roles r WHERE r.oid = owner AND NOT rolsuper) AS ordinary_owner, (
		SELECT concat_ws(' ', CASE WHEN probin IS NULL THEN md5(cleave.unshared(prosrc)) END, proconfig, prosecdef, provolatile, proisstrict, proleakproof)
		FROM pg_proc f WHERE member AND (f.tableoid, f.oid) = (class, o.oid) AND proname !~ 'postgis.*(scripts|version)' -- which name their build
			AND proname <> 'moddatetime' -- see cleave.share_moddatetime
	) AS code, CASE WHEN acl IS NULL THEN '{}' ELSE ARRAY(
		SELECT DISTINCT format('GRANT %s ON %s TO %I%s', privilege_type, o.name, rolname, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
		FROM aclexplode(nullif(acl, '{}')) JOIN pg_roles r ON r.oid = grantee
		WHERE grantee >= 16384 AND NOT rolsuper AND privilege_type <> ALL (common || 'MAINTAIN'::text) ORDER BY 1) END AS grants
	FROM (
		SELECT tableoid, oid, 'routine ' || CASE WHEN oid < 10000 THEN format('%I(%s)', proname, replace(oidvectortypes(proargtypes), ', ', ',')) ELSE oid::regprocedure::text END,
			pronamespace, proowner, proacl, 'f'::"char" FROM pg_proc WHERE proname !~ '^cleave_'
		UNION ALL SELECT tableoid, oid, 'table ' || oid::regclass, relnamespace, relowner, relacl, 'r' FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm')
	) o (class, oid, name, schema, owner, acl, kind), LATERAL (
		SELECT (class, o.oid) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'), CASE WHEN acl IS NULL AND kind = 'f' THEN '{EXECUTE}' ELSE ARRAY(
			SELECT DISTINCT privilege_type FROM aclexplode(nullif(coalesce(acl, acldefault(kind, owner)), '{}')) WHERE grantee = 0 AND privilege_type <> 'MAINTAIN' ORDER BY 1) END
	) p (member, common)
	WHERE member OR schema = 'pg_catalog'::regnamespace`

// bornPrivilegesSQL gives the statements for what default privileges did to an extension's objects when it was created.
// pg_dump takes that for the extension's own doing, and names none of their owners. Another version of it may lack an object.
const bornPrivilegesSQL = `
	SELECT concat(string_agg(format('DO %L;', format('BEGIN %s; EXCEPTION WHEN undefined_function OR undefined_table OR undefined_object THEN END', concat_ws('; ',
		'ALTER ' || name || ' OWNER TO ' || ordinary_owner, format('REVOKE ALL ON %s FROM PUBLIC', name), 'GRANT ' || array_to_string(nullif(common, '{}'), ', ') || ' ON ' || name || ' TO PUBLIC',
		array_to_string(nullif(grants, '{}'), '; ')))), ''))
	FROM (` + suppliesSQL + `) supplies WHERE member AND (common <> '{EXECUTE}' OR grants <> '{}')`

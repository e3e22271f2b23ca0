ALTER TABLE cleave.restore_points ADD archive text NOT NULL DEFAULT '';

SELECT cleave.share_moddatetime();

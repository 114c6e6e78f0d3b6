import{a,k as t}from"./Geometry-BJXeGqs8.js";import{C as n}from"./RenderTargetSystem-vrorIYbL.js";var r={name:`local-uniform-bit`,vertex:{header:`

            struct LocalUniforms {
                uTransformMatrix:mat3x3<f32>,
                uColor:vec4<f32>,
                uRound:f32,
            }

            @group(1) @binding(0) var<uniform> localUniforms : LocalUniforms;
        `,main:`
            vColor *= localUniforms.uColor;
            modelMatrix *= localUniforms.uTransformMatrix;
        `,end:`
            if(localUniforms.uRound == 1)
            {
                vPosition = vec4(roundPixels(vPosition.xy, globalUniforms.uResolution), vPosition.zw);
            }
        `}},i={...r,vertex:{...r.vertex,header:r.vertex.header.replace(`group(1)`,`group(2)`)}},e={name:`local-uniform-bit`,vertex:{header:`

            uniform mat3 uTransformMatrix;
            uniform vec4 uColor;
            uniform float uRound;
        `,main:`
            vColor *= uColor;
            modelMatrix = uTransformMatrix;
        `,end:`
            if(uRound == 1.)
            {
                gl_Position.xy = roundPixels(gl_Position.xy, uResolution);
            }
        `}},o={name:`texture-bit`,vertex:{header:`

        struct TextureUniforms {
            uTextureMatrix:mat3x3<f32>,
        }

        @group(2) @binding(2) var<uniform> textureUniforms : TextureUniforms;
        `,main:`
            uv = (textureUniforms.uTextureMatrix * vec3(uv, 1.0)).xy;
        `},fragment:{header:`
            @group(2) @binding(0) var uTexture: texture_2d<f32>;
            @group(2) @binding(1) var uSampler: sampler;


        `,main:`
            outColor = textureSample(uTexture, uSampler, vUV);
        `}},s={name:`texture-bit`,vertex:{header:`
            uniform mat3 uTextureMatrix;
        `,main:`
            uv = (uTextureMatrix * vec3(uv, 1.0)).xy;
        `},fragment:{header:`
        uniform sampler2D uTexture;


        `,main:`
            outColor = texture(uTexture, vUV);
        `}};function c(n,r){for(let a in n.attributes){let i=n.attributes[a],e=r[a];e?(i.format??=e.format,i.offset??=e.offset,i.instance??=e.instance):i.format||t(`Attribute ${a} is not present in the shader, but is present in the geometry. Unable to infer attribute details.`)}{let{buffers:t,attributes:r}=n,i={},e={};for(let a in t){let n=t[a];i[n.uid]=0,e[n.uid]=0}for(let t in r){let n=r[t];i[n.buffer.uid]+=a(n.format).stride}for(let t in r){let n=r[t];n.stride??=i[n.buffer.uid],n.start??=e[n.buffer.uid],e[n.buffer.uid]+=a(n.format).stride}}}var l=[];l[n.NONE]=void 0,l[n.DISABLED]={stencilWriteMask:0,stencilReadMask:0},l[n.RENDERING_MASK_ADD]={stencilFront:{compare:`equal`,passOp:`increment-clamp`},stencilBack:{compare:`equal`,passOp:`increment-clamp`}},l[n.RENDERING_MASK_REMOVE]={stencilFront:{compare:`equal`,passOp:`decrement-clamp`},stencilBack:{compare:`equal`,passOp:`decrement-clamp`}},l[n.MASK_ACTIVE]={stencilWriteMask:0,stencilFront:{compare:`equal`,passOp:`keep`},stencilBack:{compare:`equal`,passOp:`keep`}},l[n.INVERSE_MASK_ACTIVE]={stencilWriteMask:0,stencilFront:{compare:`not-equal`,passOp:`keep`},stencilBack:{compare:`not-equal`,passOp:`keep`}};function u(a,t,n,r,i){if(a=Math.max(0,a),t=Math.min(t,n*r),a>=t)return 0;let e=Math.floor(a/n),o=a-e*n,s=Math.floor(t/n),c=t-s*n;if(e===s)return i[0].set(o,e,c-o,1),1;let l=0,u=e;return o>0&&(i[l++].set(o,e,n-o,1),u++),s>u&&i[l++].set(0,u,n,s-u),c>0&&i[l++].set(0,s,c,1),l}export{s as a,i as c,o as i,l as n,r as o,c as r,e as s,u as t};